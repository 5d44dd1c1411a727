# N833: Any reopening of a stream excused a Python worker's loss

A lead from an independent model-run test of the Java client, which is stricter.

**How it showed.** A worker dies of a fenced stream. The next piece of work opens that stream and appends its own rows. The job exited with 0, without the first worker's.

**Cause.** Opening counted as having heard of the failure.

**Fix.** As in Java, it counts once the job asks the new writer for `cursor` or `next_offset`.

**Test.** The case "next_piece" of `test_an_error_that_only_ends_a_worker_fails_the_job`, which failed first. Two older cases reopened without asking, and now ask.

**Cost.** A job that sends everything again without asking exits with 1, as in [N727](n726-java-thread-that-reads-a-future-exits-0.md).

## Exits with 1 though the job saw its error

Another lead named three.

| after | verdict |
| --- | --- |
| `gc.freeze()` | Real. The exit looks for living errors through the collector, which hides frozen ones. It now thaws them. That case of `test_whatever_kind_of_worker_it_is` failed first |
| asyncio's `set_exception_handler` | Meant, and the manual now says so. Such a handler gets the errors that nobody dealt with, and the rows are not stored |
| Java's `afterExecute` | Meant. The error goes on to end a thread that has no handler, which is the manual's rule |
