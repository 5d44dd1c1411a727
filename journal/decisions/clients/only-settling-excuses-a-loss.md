# Only settling a lost batch lets a job exit with 0

**Problem.** A job must not exit with 0 while rows that it appended are not stored. Release 0.4 excused a loss once the program had
"heard" the error, and guessed at that. The Java client watched every stage of its futures and installed handlers for uncaught
exceptions. The Python client read stack frames, watched attribute reads on errors, and walked the heap at exit. The two had different
rules, and four tests showed cases that no guess could reach: an error in the job's own `FutureTask`, a thread that takes over a second to
die, a `gather` whose errors are ignored, and one of two workers' errors being discarded.

| option | why not |
| --- | --- |
| More guesses | A library cannot see whether anyone reads a future that the program made |
| Excuse an error that is thrown on the main thread | Java's `FutureTask.run` and Python's finalizers, callbacks and asyncio tasks all swallow errors there. Telling them apart is the same guessing |
| Make every `append` wait | A batch takes tens of milliseconds, and a thrown error can still be dropped |
| **Only `abandon()`, or reading the cursor of a later writer, excuses a loss** | chosen. Both are the program's own word |

**Details.**

- Reading the cursor settles the batches that earlier writers have taken *so far*, failed or still under way. Settling only the failed ones would make the
  exit status depend on whether the fence's answer had arrived. Settling all later ones too would hide two threads that share a stream's name by mistake.
- The read counts only before the new writer's first append. A job that logs its cursor as it goes is not resuming.
- An append to a closed or failed writer is a loss too, since 0.4 caught those in callbacks and stages. A batch with a bad row is not: the writer carries on.
  Python still counts any refusal that reaches the interpreter's own log, which is proof and not a guess.
- Reads and the client's `close` still skip a loss that has been thrown once. I considered making them fail until it is settled. One caught error would then stop every
  scan of that table in a long-lived service, and the exit status already covers the job that dropped the error.
- Python now fails the process when the interpreter drops its exit handlers, and not inside its own. An uncaught failure is now always a loss at exit, and
  `_exit` inside the handler would have skipped the handlers that were registered before it.

**Cost.** A job that catches a stream's error and exits with 0 must add one call. A Java shutdown hook can no longer catch the failure of its own append.
The clients lost about 560 lines.

**What remains.** After `Runtime.halt`, or an `_exit` that Python could not wrap, no code of the client runs. That is an assumption in the guarantees.

**The JDK's fault.** The Java client used to warn about a JVM that can turn a local variable into null. It now refuses to start there. A library cannot switch the
optimization off, and a compiler directive for its own classes would leave Netty, the JDK and the code that builds the rows exposed. The manual already demanded the flags.

**Tests.** `UnsettledLossesTest` and `test_unsettled_losses.py` run all their cases in one process each, with a stream for each case.
They replace the many cases that each tested one guess.
