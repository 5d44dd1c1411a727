# K6: Queued batches were dropped without a word when a client or its process ended

It was a known issue, and an independent model-run test of the clients reproduced it in Java: 0 of 100 rows, with exit 0.

**Cause.** Java's `close()` dropped its connections at once, and nothing ran at the JVM's end. Python wrapped `os._exit` but not
`posix._exit`, and only once a stream had been opened.

**Fix.** `OpenWriters` knows every Java writer with a batch under way or a failure that nobody has seen. `close()` waits for them or
throws, and a shutdown hook waits for them or halts with status 1. A later hook's appends are covered too: see `new-exit-hook-fights-the-programs-own.md`. Python wraps
both names when it is imported. Both clients still give up when nothing is acknowledged for the connect timeout, but that is a
failure which says how far the stream is stored.

The command line, the warm-up, the benchmark and the scenarios account for their own batches, and the benchmark kills jobs by closing
their clients. They use the new `abandonWritersAtEnd()`.

**Tests.** Five cases of `OpenWritersTest`, and the `posix._exit` case of `test_unheard_exits.py`, failed before the fix. The script
that showed the bug passes.

**A status that wraps.** An independent model-run test of the fixes found that `os._exit(256)` lost queued rows and ended with status 0, since the system keeps
only the low byte. A failed `os.system` returns such numbers. The wrapper now goes by that byte, and a case of `test_exits.py` failed before.

**Still open.** A Python job that binds `_exit` before it imports `tidewater`, and calls that, still exits 0. The call goes straight
to the system and runs no handler, so only an `append` that always waits could cover it. It has a test that is expected to fail.
Java's `Runtime.halt(0)` is the same.

**Cost.** With the cluster down, `close()` and the JVM's end wait one to two connect timeouts for each client with batches. The halt
cuts other shutdown hooks short.

**Found afterwards, by reading.** A Java handler that itself threw counted as having seen the failure. It no longer does. And a cursor
with half a surrogate pair is refused by `append`, before it is queued. Both cases of `OpenWritersTest` failed first.
