# Against Kafka with the Iceberg sink

*How does Kafka with the Iceberg sink compare?*

## The problem

Cores for 400,000 rows a second mean little without another system's beside them. The usual way to get durable acknowledgements and
exactly-once Iceberg tables is Kafka with the Iceberg Connect sink, so the aim was a third of its best CPU for each GB.

## The method

The driver is three small classes, and is not in this repository. Kafka and Connect are 4.1.1, and the sink is `iceberg-kafka-connect` 1.12.0, on
JDK 25. The sink's tasks fail on Kafka 4.4.0, which lacks a class that they use.

- **Rows.** The bench's own generator and schedule: the columns of `full`, 100,000 rows a second for 200 s, skew 0.8 over the tables, a flush each
  second. A row counts as 200 bytes on both sides. Tables are partitioned by day.
- **Commits** are every 60 s on both sides (`iceberg.control.commit.interval-ms`, `merge-age`). CPU is taken from 80 s to 200 s: two whole periods, 2.4 GB.
  Ten minutes would make fewer and larger files, which helps both, and the sink more.
- **The store** is the blob service with `s3-strict` and eight buckets.
- **The machine** is one 8-core AMD EPYC VM that holds every process. Only the servers' CPU counts: broker and Connect worker, or one node.
  For each number of tables, both systems ran on the same VM, one after the other.
- **Kafka** is one KRaft broker and one topic, routed to tables by a field, with a table's rows all in one partition so that it gets one file a commit.
  Eight producers use lz4, `acks=all`, 100 ms of linger and batches of 512 KiB.
- **The sink** has a hand-written binary converter, cheaper than Avro or JSON; fetches of 1 MB or more and 10,000 records a poll; zstd level 1; the
  parallel collector; and a catalog that is a map in its own memory.
- **Tidewater** ran as `tidewater bench --deployed --node-cores 0 --set merge-age=60s`, with 300 or 600 jobs.

## Measured

Core-seconds for each GB. Each figure is one run.

| system | 300 tables | 3,000 | 30,000 |
| --- | --- | --- | --- |
| Kafka and the sink, at first (4 and 16 tasks) | 95 | 208 | did not start |
| with the heap touched beforehand, and no dictionaries on the four unique columns (2 and 12 tasks) | 76, of which the broker 13 | 166, of which the broker 23 | |
| the same with 4 tasks, on another VM | 71 | | |
| Tidewater at 9ec6ede | 27 | 37 | 96 |
| Tidewater at 8c4b219 | 27 | 34 | |
| Tidewater over Kafka's best | 0.38 | 0.20 | |

The aim is met at 3,000 tables, and narrowly missed at 300. The clients, with the generator, took 18 and 20 for Kafka, and 21 and 28 for Tidewater.

A profile of the tuned sink is flat: no method has over 5%, and the time goes into turning each record into a `Struct`, a `GenericRecord` and then
Parquet values. So more tuning would gain little. Its cost grows with the tables because each has an open Parquet writer, and each commit makes four PUTs, a GET and a HEAD for it.

At 30,000 tables the worker could open no more files after creating about 19,700, which is at the machine's limit of 20,000 descriptors. Several
workers might manage it. That was not tried.

## What differs

Most of it is in Kafka's favour.

| | Kafka here | Tidewater here |
| --- | --- | --- |
| an acknowledged row is | in one broker's page cache, with no replica and no sync. Three replicas would roughly triple the broker's share | in the object store |
| TLS | none | from clients, and to the store |
| connections | eight producers | one for each job |
| unmerged rows | cannot be read as a table, or checkpointed on demand | can |
| memory given | 2 GiB for the broker, 20 for the sink | 6 GB resident at most |
| checked | committed rows kept pace, at about six million a period. The last 20 s of rows were not yet committed when the driver stopped, one to two minutes later | every value of a tenth of the tables |

In ours, the acknowledgement is slower: p99 315 to 393 ms, since it waits for the store. The log also costs about 60 PUTs a second,
which Kafka does not make.
