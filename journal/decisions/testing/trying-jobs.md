# Trying jobs and checked replacements: the nodes held, and the clients guessed wrongly what a job had read

An independent model-run test used `tidewater.job` and `commit(replace=..., read=...)` on real processes, from Python, the command line and HTTP.
Java was run only through its tests. There were two rules to break: every input row reaches every output exactly once, and a replacement removes no row that its job never read.

## What held

| trial | result |
| --- | --- |
| The manual's job in two copies, through 104 random kills (78 of a copy, 26 of a node) | 8,129 rows in 368 commits, each once in both outputs |
| Four minutes on the `s3-bad` store, with outputs in two namespaces and two tablets each. Copies were killed, nodes were killed or frozen for 12 s, and columns were added | 4,766 rows in 32 commits, and the two outputs had the same rows |
| An input, an output or `_jobs.NAMESPACE` dropped, made again or restored alone, between runs or during one | The run was exact, or was refused with nothing stored |
| Columns widened, added, renamed and dropped during a run, and new partitions and sort orders | The same |
| An input that is also an output, empty runs, deletes during a run, and parts that had expired or were another table's | The same |
| Tokens with only `write` or `create`, and outputs in a namespace that the token may not write | Refused before anything was stored |
| Sixteen steps between a read and its replacement, on three kinds of table, read live and by receipt | Late rows, deletes and swaps gave `rows_changed`. Compaction, column changes and rows outside the filter did not |
| Retention that expired rows of an input and an output during a run | Later runs were exact |
| A node of 0.4 beside a new one | Jobs were refused. A checked replacement was checked on the new node's tables, and refused on the old one's |

After the fixes below, 100 more random kills again left each of 6,261 rows once in both outputs.

## What broke

**A failed read counted as read, which lost rows.** `new_rows` gives a lazy scan, and the job noted the new position when the scan was made. A Python job that caught `rows_replaced` and logged it
left its block normally, committed, and never saw those rows again. In Java the same held for a scan that broke off after its start. Both clients now refuse the commit while an input's last read has failed.
Ending the run at the first failure would have been simpler, but it is natural to catch `rows_replaced` and ask again with `include_replacements`.

A scan that is made and never read still counts as read. Keeping the position would double rows if the scan was sent to another process, and refusing would stop a job that has no use for the rows.
A DuckDB query that fails after `to_duckdb` has returned is not seen either.

**A look at the table passed for a read, which lost rows.** The default for `read` was the first receipt used since the last commit. Two ordinary jobs removed a late row without an error:

- One read the table once, replaced it a day at a time, and printed `count()` after each commit. The count's checkpoint became the next commit's receipt.
- One counted the rows, and then scanned a receipt that it had taken earlier.

Now the oldest receipt since the last commit counts, and a count or a scan with a limit never displaces a full read.
Keeping the first receipt for the whole transaction would be safer still. But a backfill that reads each day afresh would then fail after an hour, when that receipt expires.
So a full scan or a checkpoint between two commits still stands for what the next one read, and the manual says when to give `read` yourself.

**One misspelt name stopped all of a namespace's jobs.** Opening a job with the input `Air.flights` made the table `_jobs.Air` before the input was found missing. The rule against names that differ only in case
then refused `_jobs.air`, until an admin of every namespace dropped the first. These tables are now exempt from that rule. Checking the inputs first would not have helped a job named `Air.enrich`.

**Smaller faults.**

- `tidewater job list` failed on a cluster without jobs.
- With a token for some namespaces, it asked for a role in `_jobs`. It now says to name a namespace.
- The manual's shell job failed whenever there were no new rows.
- A node of 0.4 answered a checked replacement with only `there is no op "commit_if_unchanged"`. The clients now add that the nodes must be upgraded first.

## Seen by reading, and left

An output is recognised by its count of the job's commits, and `job forget` and `job delete` start that count again. So an output that is restored alone from before such a command is accepted if the two counts happen to be equal.
Comparing the job's own number for the output's last commit too would narrow this, and needs a new field in the log.
