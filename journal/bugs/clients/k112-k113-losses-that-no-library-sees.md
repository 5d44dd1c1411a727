# Exits with 0, and changed values, that a library may not see (K112, K113, X39, X40, X50; partly open)

An independent model-run reading of the journal and the manual listed these. No acknowledged row is lost by any.

## Fixed

| case | fix | test, which failed first |
| --- | --- | --- |
| A stream's failure only ends a Python thread, or lies in a pool's future or a task that nobody reads | [The exit fails](failure-ends-a-thread.md) | `test_logged_errors.py` |
| A stream's failure only ends a Java thread, or a task given to `execute` | [The exit fails](k112-failure-ends-a-java-thread.md) | `EndedThreadsTest` |
| `from os import _exit` or `execv` came before the import | The import replaces them in every loaded module | `test_unheard_exits.py` |
| `convert_rows` dropped nanoseconds | [It rejects the row](x14-conversion-drops-nanoseconds.md) | |

## Open

| case | why it stays |
| --- | --- |
| `Runtime.halt`, or an `_exit` that was kept in an object | No code runs after either. Only an `append` that always waited would help. `test_known_exits.py` has the second |
| A Java error lies in the job's own future | A `FutureTask` stores an error without touching it, and no public call gives the task that is running. So the library sees the same when a task catches the error and stores its rows elsewhere, which 0.3.0 documents as enough. `RefusedStagesTest` shows it |
| A pipe's producer dies between two rows | The reader gets the same bytes and the same end as from a shorter input. Only the shell is given the producer's status. Watching the pipe's other end through `/proc` cannot work either: a short producer is dead and reaped before the JVM has started. Asking for an end mark would refuse every documented pipe. `test_load_choices.py` shows it |
| Java's time objects are cut to microseconds | The manual of 0.3.0 promises it, and a refusal would fail nearly every `Instant.now()` on Linux: 99,906 of 100,000 when we counted. `Instant.parse(now.toString())` equals `now`, so no rule on values can take the one and refuse the other. Sparing only times near the present would refuse the same rows when they are replayed. Keeping the digits needs a new column type. `KnownTimesTest` shows it |
| Clients of 0.2 round a widened float | They send a float, which a node cannot tell from a true one |

## Not silent, or no loss

| case | why |
| --- | --- |
| Ctrl-C and fatal signals do not wait | The exit status is not 0 |
| A refused append ends a thread, or is caught before a commit | The rows were never taken, and the call raised |
| A thread has yet to append | The client has none of its rows |
| Rows of empty cells are skipped | [A note counts them](../loading/x9-rows-left-out-in-silence.md) |
| NaN is null outside numbers, and an unnamed index is left out | That is what they mean in pandas. Refusing either would fail most frames that follow the manual of 0.3.0 |
