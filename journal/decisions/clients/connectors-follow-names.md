# Connectors write in the newest schema, and translate former names

**The problem.** A Spark query or Flink job that outlived a rename wrote in the last schema that had its names. That schema lacked later widenings and columns, and each special case for those brought a new bug.

**Chosen.** A name goes to the column that had it last, or nowhere if that was dropped. `FormerNames` applies that to rows by name, to an engine's types and to a `replace` filter, and all three connectors write in the newest schema.
They differ only in which schemas count: all of them for Kafka, and those since its start for a job.

**Rejected.** Counting all schemas for jobs too needs no state in Flink. But a new job that sent a dropped column would lose those values without a word.

**Cost.** After a rename or a drop, Flink copies each row that is given by name once more, until the job is replaced.
