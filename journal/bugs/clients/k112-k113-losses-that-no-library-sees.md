# Exits with 0 that no library can prevent (K112, K113; open)

An independent model-run reading of the journal listed these. Each was thought through again, and no code was changed. No acknowledged row is lost by any.

| case | why it stays |
| --- | --- |
| An error only ends a Python thread, or lies in a future that nobody reads | It was raised in the job's own code. A worker that hands its error over before it dies looks just the same, and [failing both was tried](failure-ends-a-thread.md) |
| `Runtime.halt`, or an `_exit` that was bound before the import | No code runs after either. Only an `append` that always waited would help |
| A pipe's producer dies between two rows | The reader gets the same bytes and the same end as from a shorter input. Only the shell has the producer's status |
| Java's time objects are cut to microseconds | It is a stated rule. A refusal would fail nearly every `Instant.now()` |
| Clients of 0.2 round a widened float | They send a float, which a node cannot tell from a true one |

**Tests.** `test_known_exits.py` has the Python cases as strict expected failures again. They had been deleted (K172).
