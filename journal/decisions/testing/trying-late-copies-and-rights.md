# Trying late copies, exits and rights

An independent model-run test tried the rules for lost batches, late copies and tokens on real processes, and ran releases 0.4 and 0.5 side by side.

## Late posts: a bound, not a proof

[A post is dated early by the time that its node was frozen](../server/a-post-is-as-old-as-it-may-be.md). The test ran two nodes with a `key-retention` of 20 s, and stopped one with SIGSTOP for 100 s.
It sent each post to that node, and repeated it at the other.

| the first copy | before | now |
| --- | --- | --- |
| lies whole in an open connection, or in one that has not been accepted | 410, one row | 410, one row |
| has its headers there, and its body ends 20 s after the node wakes | **stored twice** | 410, one row |
| has its body end two minutes after its headers, at a node that never froze | **stored twice** | 410, one row |
| is pipelined behind a scan that is read slowly | **stored twice** | 410, one row |
| is held back whole, as by a proxy, until the key has gone | stored twice | stored twice, which is a stated assumption |

The cause was that the node took the date when the post's handler began, and not when the request did. `RequestDates` now takes it as the headers are decoded. On a connection that pipelines, the node
stops reading, so all later requests keep the date of the first that waited, and a 410 closes the connection. The cost is one reading of the clocks for each plain request, which was not measured.
With a `key-retention` under 24 minutes, the grace is shorter than the two minutes that a body may take, so a very slow upload can now get 410.

One guess remains: that a node which wakes reads its sockets within ten seconds of running. That is [a known issue](the-assumptions-against-the-last-release.md). These alternatives were considered and not built:

| option | why not |
| --- | --- |
| The post names a log position that its node knew seconds before | "Seconds before" is the same guess, and it would have had the three faults above |
| `TCP_INFO`'s time since the last data | It dates the newest bytes, not the request's, and stands still in a suspended machine |
| Date every request by its connection's accept | Ordinary keep-alive connections would have to be closed every few minutes, and the accept queue needs the same guess |

Only the sender can prove when it sent a request, and a plain post does not say.

## Exits

Thirty-eight small Python jobs and eleven Java jobs ran against a real node. They had retry loops, thread and process pools, forks, asyncio, `with` blocks, shutdown hooks and failed transactions. Three kinds went wrong, in both clients.

- **A job that resumed in a table which had been made again exited with 1,** though it had read its cursor and stored every row. In Python, 0.4 exited with 0. Settling compared tables by id. It now also
  accepts the same name, from a client with the same addresses. The name alone would let a job that writes to two clusters settle one's loss with the other's cursor.
- **`abandon()` inside a `with` or `try` block did not help,** because the block's `close` raised the failure again. That is the only place where a Java job can reach its writer. `close` is now quiet if the failure has been
  thrown and the writer abandoned. It still throws if the job was never told, since a watchdog thread may have been the one to abandon it.
- **Some lost rows were not counted,** and the job exited with 0. Rows that need a node before they are queued, to convert values or add a column, failed there if the table was gone or the client closed.

A fourth fault was Python's alone. If a script embedded an interpreter, and a Ctrl-C ended a statement there, the client took the later exit for that Ctrl-C and did not check for losses. It now checks that the interrupt reached the outermost frame.

The tests that the new rule replaced were compared with their successors. Two cases whose behaviour remains had been dropped, and are back: a callback that is still running at the exit, and a finalizer that fails while a bad row is being handled.

## Tokens files

A file that was removed and then written anew under its name, as editors and installers do, passed for one that had been renamed into place. The node took it after its first line, or in the middle of a token.
inotify was watching only the file, and began to watch the new one too late. It now also watches the folder. The node also read the text before asking whether a writer had finished, so one that finished in between passed with half its text. That order is reversed.

## What held

- **Mixed releases.** Two nodes with tokens went from 0.4 to 0.5 one at a time, through two kills and the rise to level 5. The Python and Java clients of both releases stayed connected throughout. At every stage they appended, staged parts for
  each other and for the next stage, tried to commit parts twice, repeated every keyed post at both nodes, set rules to the values that they had, and added columns. All 1,404 rows were stored once, and `verify` found the store sound.
  Names that 0.4 had created with capitals kept their twins out at level 5.
- **Late changes of rules.** A proxy held back nine kinds of change while their client was killed and the old value was set again. Each was refused when it arrived.
- **A late staging call,** released after its part's commit, added no row. The hour after which a commit is forgotten was not waited for.
- **Tokens that are replaced.** A Python job and a Java job each wrote and read through three replacements, with no error.
- The `create` role created and wrote, and could not drop or delete. A node refused plaintext beyond loopback.

Tokens that share a table's room were not tried under a shortage of memory on real processes.
