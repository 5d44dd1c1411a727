# Leads about Kafka, Flink and Spark

An independent model-run test of the connectors suspected these from the code, or saw them once.

| lead | how it was settled |
| --- | --- |
| Flink's `TIMESTAMP(9)` loses its nanoseconds | Real. [Refused now](../../bugs/clients/n118-flink-readded-column.md) |
| Spark's text `00501` becomes 501 | Real. [Fixed](../../bugs/clients/n431-engines-text-loses-its-zeros.md) |
| Aborted Kafka transactions become rows | Real. [Fixed](../../bugs/clients/n231-kafka-aborted-records.md) |
| A retry waits for Connect's next commit, and silent brokers fail a task at its assignment | Real. [Both fixed](../../bugs/clients/n114-kafka-stale-offsets.md) |
| An accepted loss leaves a hole under the Kafka sink | Real. [Fixed](../../bugs/clients/n115-kafka-hole-after-a-restore.md) |
| A Flink graph runs twice, a failover loses its checkpoints, or checkpoints are at least once | [Fixed or refused](../../bugs/clients/n117-flink-rewind-guard.md) |
| Flink 1.20.1 fails over just after an early last commit | Not run. By the code, the job is refused as a rewind, so no row is lost or doubled unasked |
| Without periodic checkpoints, a manual one stores a later savepoint's rows | Not run. By the code, a failover to it is refused as a rewind too |
| Spark's bare `array()` for a list of structs, and `saveAsTable` | Not run. Both were seen as refusals that store nothing, with misleading words |
