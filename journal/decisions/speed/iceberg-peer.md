# Against buffered Iceberg

*How does buffered Iceberg compare?*

## The problem

The fastest other way to checkpoint 2,000 tables is stock Iceberg with the rows already in memory. Its first figure, 9 to
10 s, came from another store, which had no rate limit and no stalls. A ratio means something only on the same store,
the same cores and the same machine.

## The peer

A small Java program on Iceberg 1.12.0 (`iceberg-core`, `-data`, `-parquet`, `-aws`) and JDK 25, with a 16 GB heap. It is
not in this repository. To repeat it:

1. Start `tidewater blob --profile s3` on 4 cores, and pin the program to the 12 that the bench gives to its nodes.
2. Use `S3FileIO` with path-style access and 4,000 connections, and `-Diceberg.worker.num-threads=512`. For a catalog,
   use a `TableOperations` that writes the metadata file to the store and keeps the pointer and the metadata in memory.
3. With the profile set to `none` (`PUT /_admin/profile/none`), create 2,000 unpartitioned v2 tables, and give each a list of
   2,000 `GenericRecord`s in memory: 10 columns, 200 bytes. Set the profile to `s3`, and wait 2 s.
4. Queue 2,000 tasks at once on 64 threads. Each writes its list with `GenericParquetWriter` and commits a fast append.
   Every wait runs from the moment of queueing.
5. Refill and repeat, three rounds in all. Then check each table's row count and sum of ids.

## Measured

One sitting on a 32-core AMD EPYC machine that ran nothing else, at commit 20cb3ff. The peer's three rounds, in one
process, came between Tidewater's runs. Times are in ms.

| system | p50 | p99 | max |
| --- | --- | --- | --- |
| `quiet-burst` | 890; 793; 896 | 1,691; 1,626; 1,725 | 1,776; 1,810; 1,870 |
| with `--set overlap-commits=false` | 2,654; 2,664 | 5,227; 5,149 | 5,411; 5,251 |
| buffered Iceberg | 6,744; 5,502; 5,056 | 10,539; 10,124; 9,750 | 10,860; 12,155; 9,914 |

Our worst p99 against its best is 5.7 times faster by default, and 1.9 times when a worker is held until its commit, as
the peer's is.

## What the ratio is made of

Mostly waiting. With 64 workers, 2,000 checkpoints are 31 rounds of whatever a worker waits for. The peer waits for four
PUTs, a GET and a HEAD, about 290 ms. Without overlap we wait for one round of parallel uploads and one log write, about
165 ms. With overlap the workers wait for neither, and the bucket's rate limit sets the pace: those runs were throttled
about 780 times each, and the others never. So the peer would also gain from more threads, down to the limit of its CPU:
56 core-seconds in its best round, or 4.7 s on 12 cores.

In the peer's favour, its rows are not durable, its catalog is free, and it has no clients to answer. In ours, the rows
became [Parquet pages](../shard/rows-to-columns.md) while they were packed, before the clock started. The rows also differ: the
peer's strings are random hex, and ours are words and repeated values.

## Again, as deployed

The same program against the blob service with TLS, `s3-strict` and eight buckets, on 6 cores, with the peer on 12. Its tables stayed
unpartitioned, in its favour. Ours was `quiet-burst --deployed` at 152501b, once, just before on the same machine.

| system | p50 | p99 | max | core-seconds |
| --- | --- | --- | --- | --- |
| `quiet-burst --deployed` | 1,370 | 1,757 | 1,964 | 23 |
| buffered Iceberg, three rounds | 7,584; 5,799; 5,237 | 11,731; 10,687; 10,051 | 12,618; 13,541; 12,133 | 117; 79; 64 |

That is 5.7 times faster than its best round, and 6.7 than its first, which like our burst ran on cold code. **The aim of 8 is missed.** The
peer hardly notices the new conditions, since it waits on round trips. We are no longer throttled, but now answer 2,000 new TLS clients, which
the peer does not have, and the nodes' cores were full: [where that goes](deployed-bench.md#what-the-new-node-does).
