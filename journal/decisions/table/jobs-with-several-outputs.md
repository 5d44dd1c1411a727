# A job is a transaction of an empty table, and its outputs reserve their rows before one record decides

**The problem.** A job with two outputs needed two transactions. In an independent model-run test, 5 of 22 kills fell between the two commits. The outputs then disagreed until the next run,
which had to notice that the cursors differed, and read and join its input twice. A transform that is not repeatable gave the two outputs different rows for good.

Only the chosen design was built. The others were argued.

## Where the job lives

A job learns its outputs only as it appends, but must know its positions before it reads. So its record cannot be in an output.

| place | why not |
| --- | --- |
| the first output, with a cursor that names the others' parts | Unknown at the opening. Dropping that output would lose the job |
| the first input | Needs `write` on a table that is only read. Another order of inputs would be another job |
| a new kind of state in a shard, like a namespace's rules | Snapshots, splits, backups, restores and accepted losses would each need new code |
| one table for all jobs | Names would clash between tenants, and one shard would carry every job |
| **a transaction of an empty table, `_jobs.NAMESPACE`** | Chosen. Fencing, repeats, quotas and all of the above come with it |

The tables have a namespace of their own so that listing, checkpointing or dropping a user's namespace never meets them. Rights are checked against the job's namespace.
A name without one takes the first input's. Reordering inputs could then rename a job and double every row, so an output refuses a second job of the same short name.

## Three steps, all in the node

The client stages ordinary parts, and sends one call. So Python, Java, HTTP and the command line share the logic, and a dead client leaves nothing that only a client could finish.

1. **Reserve.** Without it, a part could expire, or go to another commit, between the decision and its output's commit. Reserving gives the batches the holder's token. That needed no new field,
   and an expiry that is already on its way to the log then names a batch that no longer exists. The decision need not list the parts either, so its size does not depend on them.
2. **Decide.** One record, valid only from the job's holder.
3. **Finish.** The job's home calls each output. Nothing records that this was done: a new owner asks again, which costs the outputs no write. That saves a write for each commit, and a restored job finishes by the same path.

Having the *next opener* finish the outputs was the first sketch. Readers of a nightly job would then have seen them disagree for a day.

**The race that matters.** Copy A is fenced, but its commit is still running on a stale owner. Copy B reserves and is decided. If A could now reserve, B's decided rows would be garbage.
So a reservation names the holder that it replaces. A tries the last committed holder first. To replace any other it must first get a write into the job's own log, after seeing that holder's token, and that write fails.
This needs tokens that never recur at an output, so an opening allows one commit.

## What an output remembers

Each output counts the job's commits, and the job counts them too. A dropped table, a table restored alone and a lost log all show as a difference, and the commit is refused before anything is decided.
Table ids would not do, since a restore changes them all.

## Wrong at first

- **Reserved parts were kept for ever.** A job that failed between reserving and deciding, and never ran again, would have leaked them, erased rows included. Now, after `part-retention`, the output asks the job's home
  to fence that holder and finish its last commit. Whatever is still reserved after the answer can never be committed.
- **A backup tore jobs.** It reads tables at different moments, and the first test of a running job restored outputs that never agreed. Recomputing for the output that is behind would need a scan *up to* a position.
  So the backup now takes each table on to the first state that the others need, as it does for cursors. Each need points to an earlier event, so this ends however busy the job is.
  All of a namespace's jobs share one table, so when one is torn, the tables of all of them are read again.
- **That catch-up read tables again in vain** where a need could never be met, after a drop or a loss. The simulator found the superseded copies in 2 of 120 seeds. It now looks at the logs first.

## Measured

One run reads the new rows of one input, and writes them to one output and a count to another. Three nodes, the store without delays and the job shared four cores of a busy machine.
The small figure is the median of 30 or 40 runs, and the large one of three. The command line had three and one.

| | 1,000 rows, at first | 1,000 rows | 3 million rows |
| --- | --- | --- | --- |
| two transactions, in Python | 80 ms | 80 ms | 0.85 s |
| a job in Python | 251 ms | 82 ms | 0.52 s |
| in Java | 250 ms | 67 ms | 0.67 s |
| over HTTP, one part at a time | 376 ms | 82 ms | 1.5 s |
| five commands, without the launcher's class caches | 3.4 s | 3.0 s | 3.8 s |

The first figures are multiples of 125 ms: a staged batch's record and an output's version each waited for the log's next shared write. Both are now written at once, which costs a batch at most one more PUT beside
its two. The two changes were not timed apart. On a real store a small job should be slower than two transactions, since it makes about twice as many trips in a row. That was not measured.

Two copies of the manual's job ran through 120 random kills, 90 of a copy and 30 of a node. In 311 commits, each of 7,458 rows reached both outputs once.
The simulator found one fault that those runs had missed: a restore set every staged batch's token to 0, and so lost a decided commit's reserved rows.

## Left out

Outputs do not change at one instant, since each has its own Iceberg pointer. A job cannot replace rows. Even a few rows are staged as files, where a transaction would put them in the log.
