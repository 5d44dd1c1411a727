# A table's merge by age comes just before its next checkpoint

*Can a burst find fewer rows to write, without more merges?*

## The problem

About a third of a checkpoint's CPU goes with its bytes: reading packs, making pages, and sending the file. Each of those steps is [near what its design allows](a-pass-makes-no-garbage.md#what-was-not-changed-and-why), so the way left is to have fewer bytes.

[Merging at 2 MiB](what-a-burst-still-waits-for.md#merging-ahead-without-a-version) does that, for 0.25 cores and some 40 PUTs a second. It pays for all 30,000 tables, though 2,000 are checkpointed, and it trims only the largest of those.

Reading `MergeTrigger` showed that a table which is checkpointed every ten minutes is *already* merged once in between. Rows may wait ten minutes, so each table has a period of 590 s, whose phase was a hash of its id.
That merge therefore fell anywhere, and the next checkpoint found five minutes of rows on average.

## The options

| design | rows that a burst finds | extra merges | verdict |
| --- | --- | --- | --- |
| as it was | 295 s | | |
| merge every tablet at 2 MiB | 27% fewer bytes in `dense` | about 40 a second | The bill must halve too. Versions on demand make each cost one PUT, which the earlier trial had already assumed, so it was not run again |
| restart a table's period at each checkpoint | 40 s for a job every ten minutes | none | A job every nine minutes would never get the merge, and would find twice the rows |
| **end one period shortly before the checkpoint that the last two predict** | **40 s** | none at ten minutes, and at most one for a checkpoint at other gaps | chosen |
| the same for jobs that run more often | | up to one for each checkpoint, or a quarter more PUTs | not built |

`Rhythm` is a hint in a tablet's demand, and is not stored. A first checkpoint is taken for one of a job that runs once in each merge age, which also covers a new owner. Checkpoints within a minute of each other count as one, since jobs are retried.
The merges of one burst's tables are spread over a minute, which ends 10 s before it. A period keeps its length whatever its phase, so no row waits longer than before.

At first a rhythm lasted for ever. One checkpoint of every table would then have made them all merge within the same minute of each period. So a rhythm ends once its checkpoint is a minute late.

## What it gained

One node, its store and its load shared four crowded cores, with `--deployed` and a merge age of 90 s. Two like groups of 333 tables were checkpointed 9 s apart, in one run. One had also been checkpointed 90 s before.
At that merge age the lead and the spread weigh more, so the rows fall to a third, where ten minutes give a seventh.

| µs a checkpoint, with the steady load's share | never checkpointed before | on schedule |
| --- | --- | --- |
| passes | 1,044 | **679** |
| uploads | 1,129 | **928** |
| commits, which now list two merges | 234 | 291 |
| handshakes, which show the host's speed | 911 | 1,065 |
| p99, ms | 1,143 | 1,006 |

That is 0.5 ms, on a host that was a sixth slower for the second column. It is one pair. `RhythmTest` shows the timing, and that the number of passes stays.

**`dense`, `full` and `many-tables` cannot show it,** since each has one burst on tables that were never checkpointed. It helps from a job's second run on, and has not been run at full size.

## What it costs

- A job's new rows now lie mostly in the earlier file, which the node must read from the store. Before, half of them did. That file is compressed, so the reply is smaller. The sum was not measured.
- Tables with one schedule merge in the same minute. If all of a cluster's tables have one, that minute has ten times the usual passes, and unmerged rows reach twice their usual size. Their burst would be larger still without it.
