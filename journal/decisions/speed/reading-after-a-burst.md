# Reading after a burst

*What does it cost when every job then reads?*

## The problem

In `burst-then-read`, 2,000 jobs checkpoint at once and then read their whole base tables: 5.7 million rows, about 1.25 GB
as the client gets them. The aim is 2.0 s from arrival to the last row. The read alone took 6.2 s over plain HTTP, and the
whole 40 s under `--deployed`. **It now takes 3.2 to 4.5 s, so the aim is missed.**

## The floor

Warm, one table of 2,850 rows takes 1.3 ms to decode and encode (`LakeBenchmark reads`). I estimate as much again for its TLS
handshake, and 1 ms to encrypt and send it. That is about 7 core-seconds, or 0.8 s of the 9 cores that ingest leaves.
The checkpoints need those same cores first, at 6.5 to 8.4 ms each, or 1.5 to 1.9 s. So 2.0 s needs cheaper checkpoints as well.

## What each change gained

| change | gain by itself |
| --- | --- |
| [a scan holds no thread while it waits](../lake/scans-that-wait.md) | not timed alone. Sixteen threads had put a floor of about 4.6 s under the read, whose p99 is now 1.2 to 1.9 s |
| without a filter, read a manifest with Avro alone | Iceberg's reader was a quarter of a scan's CPU in the profile. Warm, a table went from 1.73 to 2.10 ms to 1.31 to 1.50 |
| size a string column once, hand its array over, and send a batch without trimming it | from there to 1.25 to 1.35 ms. A table of 10 rows got slower, from 0.08 to 0.11 ms |
| go to the owner that the client already knows | one round trip; not timed |
| hold new data files and manifests for 5 s | below |

Holding new files, in alternating runs on one 32-core machine under `--deployed`. The workload was shortened to a burst at
31 s over 12,000 tables, with the share of the due tables doubled, so that the burst has the same rows.

| | from the store | held |
| --- | --- | --- |
| arrival until read, p99 in ms | 7,275; 4,112; 3,818 | 3,408; 3,719; 3,211 |
| checkpoint p99 | 6,709; 3,801; 3,609 | 3,277; 3,398; 3,054 |
| the read alone, p50 | 994; 439; 457 | 514; 527; 605 |
| node CPU for each job, ms | 27.7; 17.8; 18.2 | 17.6; 16.3; 16.3 |
| GETs | 6,466; 7,880; 7,816 | 3,762; 3,727; 3,787 |

I expected it to shorten the read. For a lone job it does, from about 125 ms to 60 to 85. In a burst the read's median is no
better: the gain is in the checkpoints, which no longer share the cores and the store's connections with 4,000 GETs. It costs
up to `metadata-memory` of heap. Its effect on a burst that nobody reads was not measured. On a busy shared machine the same
comparison showed nothing but the GETs.

## Two slow runs, unexplained

Two runs of earlier builds, under a profiler and on separate virtual machines, took 62 s and 23 s until read. In both the nodes
stayed at about 2.5 of their 4 cores, so something other than their CPU held them. The cause was not found, and so is not known to be gone.

## What is left

- A job costs a node 16 ms, where the parts above add up to about 11. The optimizing compiler took a fifth of the CPU around
  the burst, so much of the code probably runs cold.
- The load generator, which checks every value, had all its cores busy for a third of each burst.
- A scan opens a second TLS connection. At the node that the job already knows, the session would resume, but that node
  holds neither the files nor the metadata. Scans on the job's own connection would avoid both; that is not built.
- Scans run on 16 threads at the priority of passes, so early readers may delay late checkpoints. Fewer were not tried.
