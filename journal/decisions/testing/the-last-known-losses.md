# The last known losses: each guess became a proof, the user's word, or a refusal

Independent model-run tests had left five ways to lose or change rows, and one way to keep erased rows. In each, the code had chosen between two meanings of a program or an input.
Every test named here failed before its fix, except that the two Java cases in `JobsTest` were written with the fix and mirror Python's.

## Which read a replacement was made from

A job read a table once and replaced it a day at a time. A scan between two commits became the receipt of the next, which then removed a late row.

| rule | why not, or why |
| --- | --- |
| the oldest read since the last commit | the bug |
| the oldest read of the transaction | It is safe. But a loop that reads a day and replaces it again would fail in its second round because of its own first commit, and 0.4 allows that loop |
| forget a read whose filter was just replaced | A checkpoint has no filter, and most reads begin with one |
| **the oldest read of the transaction, or the oldest since the same filter was last replaced** | Chosen. A read from before that commit shows rows that are gone, so a commit made from it could never pass its check. Only the later reading is a working program |

The price falls on a backfill that reads each day afresh in one transaction. It fails if a later day has changed since its first read, or after an hour, and the error says to give `read`.
Python can also scan a pinned name as text, which has no position. If such a read cannot be placed among the others, the commit is refused. `test_replacing_what_was_read.py` has the cases.

## Whether a job has used its new rows

Calling `new_rows` used to count as reading. Now a commit needs a scan that was read to its end, or `mark_read`. If there is neither, the client counts the rows, and refuses only if there are some.
A count is no read, since a job may count in order to decide that there are too few rows to work on.

DuckDB reads only the chunks that a query needs, on its own threads, and tells nobody when a query ends. Reading the rows eagerly for jobs would have put a whole backlog in memory.
So a relation counts as read once the job has appended something after making it, and none of its fetches has failed. That is weaker than proof: a job can catch the error of one query and append the result of another.
But a job can do the same after `to_arrow`, and no library can see that, so the manual states it once. `test_jobs.py` has the cases.

## An output restored from before `job delete`

This was only seen by reading, and a test on real processes confirmed it. We first thought of comparing the job's own number for the commit, but `job delete` restarts that too.
Each run draws a token, so the output's cursor now ends with it, and `reserve` compares it (`test_several_outputs.py`).

## Spark's second write under one text

A replay is told from a second write by the query's run. Off the query's thread the run was unknown, and unknown counted as new. Now it counts as possibly the same, and other rows are refused.
The helper also looks for the run among the default session's queries, and takes the option `run-id` where neither works. Spark Connect itself was not run.

The existing test showed a second loss, which it asserted as right. The second write failed the query, as it should. On restart the run was new, so both writes passed for replays and the rows were dropped.
A skipped replay now saves its run, so only the first write of a run can be a replay.

## Three inputs with two readings

| input | now |
| --- | --- |
| backslashes in a comma-separated file | Refused if a database could have written them all. A drive's path, a backslash that starts no escape, or a doubled quote anywhere in the file shows that they are text. So `C:\temp` loads, which was the reason for the old guess |
| four hexadecimal digits in a request | Refused, as in a file. A program that posts three random bytes as Base64 meets this once in 140 times, and must say `binary=base64`. The history check is such a program, and now draws again |
| a column of values like `\x0012` | Refused, unless one value is none that DuckDB prints, or the user has called the file a text export |

## Two guesses that outlived those fixes

A second independent model-run test lost rows through both compromises above, so both guesses are gone.

| guess | what replaced it | the price |
| --- | --- | --- |
| Any append after `to_duckdb` shows that the query worked | The appended object must be the relation, and DuckDB must open the scan's files while the job runs it. We also weighed an empty Arrow stream in a union as a witness of the end, but an operator after an aggregate can still fail unseen | A job that calls `df()` and appends the frame is refused until it calls `mark_read` |
| A drive's letter before a backslash shows a path | Nothing. Twice we narrowed which letters count, and each time a label such as `Q:` before an escaped tab got through | A file in which *every* backslash starts an escape, as in `C:\temp`, needs `--quoting csv`. One `C:\Users` anywhere in it still settles the doubt |

## Very late uploads

The ledger used to forget an ended epoch after a day, and an owner's abandoned number after five minutes. An upload that landed later stayed for ever, with rows that may have been erased.

| option | outcome |
| --- | --- |
| delete whatever a table's metadata does not reach | It would find everything. But offers from other shards, staged parts and given-up files are all live and unreached, so a mistake deletes rows. Not built |
| keep the dead numbers in objects, and list the whole store | Such an object could outlive a log that is wound back, whose numbers are then used again |
| **keep them in the ledger, and look again each time their age has doubled** | Built, with no change of format. One listing of each table's folder serves all epochs |
| **for packs, compare a daily listing with the state** | Built. The state names every pack in use, and the rest go to the trash again, which keeps its waiting period and its permit |

After one change of owner, a table's folder is listed 10 times in a year, where it was listed twice. For 30,000 tables that is $1.50 in place of $0.30. An owner never makes more than one such round a day.
The ledger is bounded at about 3,000 entries, and forgets the oldest. `LateUploadsTest` has the cases.

**Not fixed:** a second copy of a *committed* file of a table, which lands after the first has been deleted, and so over an hour late. The ledger rightly calls its number committed.
Only the first option, or a list of every key ever deleted, could tell. It keeps its known issue and its expected failure in `KnownStoreTroubleTest`.
