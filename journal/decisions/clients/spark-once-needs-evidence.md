# Spark's `once` skips a write only on evidence

**The problem.** `once` skipped any write whose text the table had, and then tried to work out whether that was wrong. It looked at threads, query plans and the digits in the text to guess which query was writing.
Nine fixes each closed one case. An independent model-run test still had it skip new rows, with success, in five ways: a folder put back by one batch, a batch id that completes a time of day,
two queries that collect their rows, two writes under one text, and a rerun with late input. The guess also refused rightful repeats beside a busy query.

**Chosen.** The table keeps evidence with the text, and a write is skipped only if it brings the same evidence. Otherwise it fails.

| evidence | what it shows |
| --- | --- |
| The sum of the rows' 64-bit hashes, with a hash of the columns' names and types | The rows are equal. The names count, since the same values may be meant for another column |
| A digest of `offsets/N` in the checkpoint folder that the caller names | Spark is replaying that batch. A folder that was deleted or put back writes that file anew, with another time |

`other-rows=skip` is the caller's word that the text alone decides. The code no longer uses any of Spark's private classes.

| the other way | why not |
| --- | --- |
| An application id and a version, compared as numbers | A deleted folder counts from 0 again, and its rows would be skipped |
| A new transaction for named batches, as `writeStream` has | A query that adds the options would not find the batch that it stored last under its text, and would store a replay twice |
| A digest for every batch | A cursor holds 16 KiB, and every snapshot repeats it. Spark replays only the last batch, so an earlier one fails instead |
| Share a transaction among all texts that end in a number | Parallel jobs with `part-1` and `part-2` would fence each other |

One look at the thread remains: Spark's property for the batch's id says whether a text shares a transaction. It never decides a skip, since the search covers every place where a text can be.
A [later test](../testing/trying-kafka-and-spark.md) added a second, at the run of the query, which can only refuse a write.

**Cost.** Release 0.4 kept no digest for a plain job's text, so that rerun fails until it sets `other-rows`. Its digest of a query's last batch is still accepted.
