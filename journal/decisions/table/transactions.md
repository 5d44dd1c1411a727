# A transaction lives at its table's home, and commits as one append or as staged data files

**The problem.** A job could not store its output with its position. In an independent model-run trial, one append with a cursor stuck for good at 32 MiB, and appending
before saving the cursor doubled 120,468 of two million rows. The design has to serve two ends: 2,000 small jobs that commit in the same second, and one job of many gigabytes.

**Chosen.** Everything about a name is in the home's log, so no commit needs two shards to agree.

| | small | staged |
| --- | --- | --- |
| rows | in the commit's own `append` record, or beside it from 1 MiB | Parquet files that the home's workers make, a `staged` record for each batch |
| commit | that record | a `published` record that also carries the cursor |
| trips to the store, opening included | 2 | about 2 a batch, and 5 or more for the commit |

Only the chosen design was built. The rest were argued.

## Rows travel as appends

A commit's or a part's rows are a `Call.Append` with a `purpose`. Calls of their own would have needed second copies of credit, relaying, decoding, backpressure and rights.
In the log a small commit is an `append` with a flag for the same reason: the log's memory, seal order and packs all look for appends. Telling the kinds apart by a range of tokens
needed no new field, but streams' tokens can grow into any range that stays exact as a double.

A transaction as a stream with a mark would have inherited backup and listing. But a stream of the same name may be at another tablet, and offsets cannot tell a repeated commit of no rows.

## Opening

An open names the token that it replaces, so a dead job's late open fences nobody. Streams pay two log writes for that, since they confirm the first answer, and one more to describe the table.
Here the comparison is made when the record is applied, so the first answer is only a hint and needs no write, and the second brings the schema. On a local store an open took 9 ms,
against 7 ms for a bare `describe`, and a commit of 1,000 rows 12 ms.

Opening in the background, beside the checkpoint, would hide even that. It is wrong: a rival may commit a position that is newer than the receipt in hand.

## A lost reply

A commits number 5, the reply is lost, and B opens the name. Checking the token first tells A that it failed, which is untrue. Checking the number first tells A that it succeeded
when number 5 was B's. So a name remembers its latest committers, each with its last number. That list must be bounded, and past its end the answer is `commit_forgotten`, never a guess.
A commit's digest catches a script that uses one handle for new rows.

## Parts

- **The manifest holds a list's key for each batch, and not its files.** Every snapshot repeats the manifest, and 10 GB in 365 partitions would be half a million files.
  The commit reads 16 lists at a time, and stores each Iceberg manifest as it fills.
- **Writing Iceberg manifests at staging** would spare those reads. But a snapshot would get one for each batch, and a widening makes them stale.
- **Staging as packs** would leave all the encoding to the commit, and store every row twice.
- **A part belongs to the table, not to a name,** so a task needs no handle, and a sink's parts outlive a reopen. Only time can then end them, and seven days outlasts a weekend.
  A holder's own overflow carries its token instead, and goes at the next open: a job that is killed every ten minutes would otherwise keep a thousand outputs.
- **A staged commit first publishes the home's generations.** Otherwise a version shows commit 6 without commit 5. It does so whenever there are any, since knowing whose they are takes more state.
- **A commit checks twice,** before making its version and in its record. In between its holder may be fenced, or a part may expire.

An accepted loss forgets a shortened log's parts, since the lost end may have deleted their files.

## Measured

Python, rows of 124 bytes, with client, nodes and store on three cores of a busy machine. Each is one run.

| | time | the nodes' CPU | the client's memory |
| --- | --- | --- | --- |
| 1 GB by a stream, heaps of 4 GiB | 4.0 s | 8.6 s | 268 MB |
| staged, 4 batches in flight | 5.2 s, and 7.0 s on cold nodes | 8.8 s | 211 MB |
| staged, 8 in flight, as chosen | 3.5 s | 6.2 s | 242 MB |
| 1 GB by a stream, a heap of 512 MiB | 16 s | 9.8 s | 244 MB |
| staged there, 4 in flight | 32 s | 8.0 s | 212 MB |
| 10 GB staged there, in four partitions | 322 s, and 1.3 s for the commit | 110 s | 211 MB |

The node stayed at 740 MB through the 10 GB. On the small heap staging takes twice a stream's time, and mostly waits. The likely cause, not confirmed, is that such a node admits only
one batch of this size for a table, and holds its room until the files are stored.

## Wrong at first

A restore that falls back on an older version found what it lacked by counting generations. Staged rows are of none, so with the name deleted, as `append --atomic` does, they went
without a word. It now compares sequence numbers too.

## For what comes next

A replacement is `TableChange.Commit` with files to drop, under the same record. A sink stages at its pre-commit and keeps the parts' texts in its own state. On recovery the cursor says whether they were committed.
