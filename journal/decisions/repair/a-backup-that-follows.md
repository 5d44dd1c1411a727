# A backup follows by storing how each table differs

## The problem

A log does not leave a dead bucket, so a lost region costs every row since the last backup. Runs could not be made frequent. Even with `--trust-copies`, a run lists every copy, reads the whole last index,
replays every shard and writes a whole new index. That cost grows with what the cluster holds. The aim was a lag under a minute at a cost that grows with what changed.

## Options

Only the last was built. The verdicts on the others are from reading the code.

| option | verdict |
| --- | --- |
| A run every 15 s, with its index kept in memory | It still writes every table's entry. Sharing unchanged parts does not help: one table in a thousand changes, and so does every part |
| Mirror the buckets, logs included, and restore from the mirror | The least code on the way out. But the mirror must be a consistent cut of all logs at whichever instant the region dies, and two readings of busy logs never agree. It would also need its own deletion and its own history |
| A run and an archive of the logs, as PostgreSQL has | The fewest bytes, since rows would be copied once. But deletes, staged parts and schemas are records about files, so a restore would have to do the nodes' work again, for as long as the archive is |
| **Read as a run does, skip what has not moved, and store the difference** | Chosen. Tables of several tablets and jobs stay consistent by the code that the simulator has long tested |

## How it works

- A *round* asks of each shard whether its log has moved: one listing and one read. It replays those that have, and compares each tablet with the backup's entry.
- I first meant to tail each log, as a standby does. A log is trimmed about a second after its snapshot, so that needs a poll every 100 ms and all logged rows in memory. Loading afresh reads one snapshot for each that the cluster writes anyway, and skips the log that is already packed.
- A *change* has the entries of the tables that differ, less the copies and merges that their last entries had. With versions on demand a table keeps many merges, each with its statistics, and writing those again each time would have been most of a change.
- Changes take their numbers with put-if-absent. A follower first begins a run, then stores an empty change, then looks for a later run. So an earlier follower is fenced, and a run that begins later sees the change and spares its copies.
- About hourly the follower makes a run of what it holds, while rounds go on. That reuses all of a run's deleting, its earlier runs and its dropped tables. It waits for one changed entry for every twenty copies, so its listing is paid for by changes, but never beyond a day.

**The tag of a copy took three tries on paper.** Under the number of the open run, the next run takes a pack for one that an earlier run names, and keeps it for a week. Under the next run's number, that run does not list it.
So the tag is one above the follower's last run, and its next run skips numbers until it is above the tag.

## What the simulator found

Half of the seeds with backups now run followers, which are killed, paused and overtaken by runs. Two of the first 62 such seeds restored a table without an acknowledged row.

1. Seed 910173. I noted where a log ended at *any* reading. A reading for a table of several tablets can be the first to meet the children of a split, and looks at no other table there. The next round found those logs unmoved, and skipped rows for good. Only a reading of every table counts now.
2. Seed 910421. A table had changed, and was dropped before its tablets were read together. Its old entry stayed under the new time. I had seen that case and judged it harmless, but a table in a backup must be whole or absent. It now counts as dropped.

After both fixes, 229 fresh seeds with followers passed. So did one history check whose drill only followed, with real keyed tables, jobs and removals.

## Figures

One run. Three nodes, two blob services with the `s3` profile, the load and the follower shared four cores of a busy machine. It was a sixteenth of `full`: 1,876 tables and 25,000 rows a second, with `merge-age=60s`, so ten times its share of files.

| | |
| --- | --- |
| first run | 30 s |
| a round, in which every table had changed | 6 to 11 s, so the lag peaked at 21 to 26 s |
| the follower | 0.36 cores, 1.4 GB, 150 objects and 7 MB a second |
| restore, after `kill -9` of the follower | 25 s for 3.4 million rows, 14,061 objects and 339 MiB, with 32 s of CPU |

Appends stalled for up to 5 s in that run. The cores were full, and other work on the machine had priority, so that says nothing of a follower on a machine of its own. It asks nothing of the nodes.

The follower writes 280 bytes for a row that ends as 80: once from the log, once in its pack, and once merged. Rewrites add more. At the reference load that is over 110 MB a second, or $8 an hour between AWS's regions.

## What is left

- No run at the full load. By proportion it needs six cores, and a round reads at most four shards at once, so the minute is not proved there.
- Copying a pack whose rows were already copied from the log is the largest waste. Keeping the logged copy until the merge would save about a third.
- A changed table's entry has all its streams and keys of posts, and a changed shard's tablets are all compared in memory.
- A follower does not read its copies back, and does not reuse those of a round that was killed.
- A restore applies up to 240 changes first. Only six were timed.
