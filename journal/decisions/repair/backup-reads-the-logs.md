# A backup reads the logs as a standby does, and keeps tables

## The problem

The manual's backup was a copy of the buckets with every node stopped. A copy of a running cluster is torn: its logs name packs and files that were
made after those folders were copied ([k7](../../bugs/repair/k7-torn-backups.md)). So a backup cost an outage as long as the copy, and was never incremental.

## Where the state comes from

| option | for | against |
| --- | --- | --- |
| ask the owners, as a scan does | no log is read twice | It needs a token and nodes that are up, new calls that give streams and rows at one instant, and a second reader for stopped copies. Unpacked rows would pass through nodes under load |
| hold deletion back, and copy the bucket | simple | State on the server, which a killed backup leaves behind. It copies seven hours of history, and the result depends on the log's layout |
| **read the logs** | One reader serves a running cluster, a stopped copy and a wound-back bucket. Nodes do nothing | It reads up to 30 s of each log, and twice for shards with a table of several tablets |

Only the last was built. Nothing holds deletion back, so an object can go before it is copied. The table is then read again, and only what is new is
copied. No rule of time is needed to tell that from damage: nodes delete nothing that a table names, so an object that is missing, and that a *later* reading still names, is lost.

## Tables of several tablets

A scan's order, home last, gives a base table with rows beyond the offsets that were read, and writers would double them. So the home comes first. But a tablet that
is read later may have retired merges which that base table lacks, and then nothing names their files.

- **Read again until it fits.** A table that is published between any two reads never fits. `BackupTest` stages that, and without the next option the backup had not ended after 100 rounds.
- **Remember the merges that pass.** The tablets' logs are followed from before the home is read. This was chosen. A log that waits while a slower one loads is polled every 100 ms, since a trim would take the merges with it.
- **Find the files in the base table's later snapshots.** Not built: a snapshot that adds several tablets' merges does not say which file is whose, and deletes would make it wrong.

The same test for lasting damage serves here. A drop, a creation or a change of schema between two readings explains a misfit once, and then the home has
changed. The same misfit beside the same home is a bucket that was wound back.

## Memory

Replaying all shards at once would hold every logged row: 2.4 GB at the reference load, by arithmetic. So tables of one tablet are copied a few shards at a time. The others
follow in cohorts of bounded size, whose replays forget all other tables. My first version of that failed in 10 of the first 25 seeds with backups: a manifest that has
forgotten tablets lacks their garbage, and the next `filed` record counted past its end.

Packs are copied whole. By ranges, 30,000 tables would take 600,000 reads, and nothing could be used again by the next run.

## Killed and overlapping runs

A deletion can land long after its sender has died, and a paused run can wake after a later one has finished. Runs therefore form a small log, and a run finishes only by
taking the number after its own. Each object's key has the run that stored it. A run uses only the last index's objects and those of later, unfinished runs, and only a
finished run deletes from the first kind. So nothing that may be deleted is ever used again.

Pruning only at the end would let a backup that is always killed grow for ever, since packs are replaced every ten minutes. So each run also looks whether the cluster still has
each leftover. It checks for a later run *after* that look: one that began earlier may be using the object.

## Figures

One run each of `tidewater bench --backup-at`, with everything on four shared cores and a heap of 2 GiB. The workloads were `dense` with one node and other counts. Every restore was exact.

| load | backup | restore |
| --- | --- | --- |
| 30,000 tables at 6,000 rows/s, 8 buckets, the `s3` profile | 145,655 objects and 514 MiB in 56 s | 54 s |
| 2,001 tables at 70,000 rows/s in 2 shards, so `dense`'s rate for each, as deployed | 1.9 million rows, 374 objects and 187 MiB in 9 s | 5.9 s |

The first took about 2,600 PUTs and as many GETs a second, with 256 transfers at once.

Not measured: real S3, and tables of many gigabytes. Bytes pass through the command, where a copy inside the store would be cheaper. That would
not work across endpoints, and would not check the checksums, which is what keeps damage out of the last good backup.
