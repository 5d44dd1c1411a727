# The Kafka Connect sink beside Iceberg's own

The aim was twice the rows for each core on 1,000 tables, nodes included. Against the Iceberg sink's best run, it is 1.8 to 1.9 times with JSON,
which misses, and 2.2 times with a binary converter, in one pair.

## The method

It follows [the earlier comparison](kafka-peer.md), but here both sides read from Kafka. The driver is not in this repository.

- **Kafka** is 4.1.1 on JDK 25: one broker, and one standalone worker with the parallel collector and its heap touched beforehand, 10,000 records a poll and fetches of 1 MiB.
  The worker has two tasks, and a heap of 2 GiB for our sink or 8 GiB for `iceberg-kafka-connect` 1.12.0. Our one node has up to 5 GiB.
- **Rows** have ten columns and about 230 bytes in binary. 30,000 a second go for 205 s to one topic of four partitions, with lz4. A field names
  the table, with skew 0.8, and each table's rows are in one partition. Tables exist beforehand, partitioned by day.
- **Converters** are the stock `JsonConverter` without schemas, or a minimal binary one that gives structs.
- **Iceberg commits** are every 60 s on both sides. Iceberg's sink has zstd level 1, no dictionaries on four columns, 64 commit threads and a catalog that is a map in its memory.
- **CPU** is that of broker, worker and node, from 80 s to 200 s, for the 3.6 million rows offered then. The blob service and the producer are left out. Nothing uses TLS.
- **The machine** is three cores of an AMD EPYC for every process. Other work ran on its other cores, and may have run on these.
- **The check** is each table's count in Iceberg against the producer's: `total-records` of its snapshot there, and a count of the base table here. Values were not compared.

## Every run, in order

| sink | converter | store's delays | broker, core-s | worker | node | rows for each core-second | of 6,150,000 rows, in Iceberg as the load ended | all 1,000 counts right after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Iceberg's | JSON | `s3` | 15.7 | 114.4 | | 27,700 | 51% | 144 s |
| ours, with a profiler | JSON | `s3` | 8.7 | 32.0 | 27.6 | 52,700 | 90% | 72 s |
| Iceberg's, four tasks, commit timeout 58 s | JSON | `s3` | 13.4 | 136.1 | | 24,100 | 20% | not within 207 s, when it had 5,555,685 |
| ours | JSON | `s3` | 9.4 | 33.1 | 29.7 | 49,900 | 89% | 73 s |
| Iceberg's | binary | none | 13.6 | 90.8 | | 34,500 | 89% | 63 s |
| ours | binary | none | 7.6 | 20.1 | 20.6 | 74,500 | 88% | 61 s |
| Iceberg's | JSON | none | 16.9 | 116.0 | | 27,100 | 89% | 63 s |

With the store's delays, the Iceberg sink's commits fell behind. Its coordinator logged replies that came after their commit had ended, so the guess was
that two tasks close their files too slowly. Four tasks and a longer timeout made it worse, and the cause was not found: it may lie in this set-up.
Without delays it kept pace at about the same cost. Ours was not run with JSON and no delays.

The node gets the same rows from either converter, so its fall from 29 to 21 is not the converter's doing. It comes from the store's profile, or from how busy the machine was.

## What is left

In the profile of our worker, copying each value into a map of the client's classes (`ConnectTypes.valueOf`) has about a fifth of the Java samples. Flat JSON needs no copy,
and leaving it out might save up to a tenth of the whole. That was not tried, and nor was a longer `tidewater.flush.ms`.
