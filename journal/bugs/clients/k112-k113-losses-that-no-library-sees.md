# Exits with 0, and changed values, that a library may not see (K112, K113, X39, X40, X50; partly open)

An independent model-run reading of the journal and the manual listed these. No acknowledged row is lost by any.

## Fixed

| case | fix | test, which failed first |
| --- | --- | --- |
| A stream's failure only ends a Python thread, or lies in a pool's future or a task that nobody reads | [The exit fails](failure-ends-a-thread.md) | `test_logged_errors.py` |
| `from os import _exit` or `execv` came before the import | The import replaces them in every loaded module | `test_unheard_exits.py` |
| `convert_rows` dropped nanoseconds | [It rejects the row](x14-conversion-drops-nanoseconds.md) | |

## Open

| case | why it stays |
| --- | --- |
| `Runtime.halt`, or an `_exit` that was kept in an object | No code runs after either. Only an `append` that always waited would help. `test_known_exits.py` has the second |
| A Java error lies in the job's own thread, executor or future | It was thrown in the job's code. Java's errors do not record where they were caught, so Python's way is closed, and a `FutureTask` tells nobody whether it was read. A handler for bare threads alone was not tried. `RefusedStagesTest` has the executor's case |
| A pipe's producer dies between two rows | The reader gets the same bytes and the same end as from a shorter input. Only the shell is given the producer's status. `test_load_choices.py` shows it |
| Java's time objects are cut to microseconds | The manual of 0.3.0 promises it, and a refusal would fail nearly every `Instant.now()` on Linux. Nothing in an `Instant` says whether its digits were meant. Sparing only times near the present would refuse the same rows when they are replayed. `KnownTimesTest` shows it |
| Clients of 0.2 round a widened float | They send a float, which a node cannot tell from a true one |

## Not silent, or no loss

| case | why |
| --- | --- |
| Ctrl-C and fatal signals do not wait | The exit status is not 0 |
| A refused append ends a thread, or is caught before a commit | The rows were never taken, and the call raised |
| A thread has yet to append | The client has none of its rows |
| Rows of empty cells are skipped | [A note counts them](../loading/x9-rows-left-out-in-silence.md) |
| NaN is null outside numbers, and an unnamed index is left out | That is what they mean in pandas. Refusing either would fail most frames that follow the manual of 0.3.0 |
