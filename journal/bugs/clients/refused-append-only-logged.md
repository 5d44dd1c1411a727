# An append that was refused in a callback lost its rows with exit 0

**Found by** trying a lead of an independent model-run test of the clients.

**How it showed.** A job appended from a future's callback to a stream that it had closed. Python logged the error, Java left it in the stage's future, and both
exited 0 without those rows. In Python the same went for a bad row, a full buffer or a value that needed a node, and for finalizers and exit handlers.

**Cause.** A refusal leaves the stream as it was, because the caller is taken to have heard.

**Fix in Python.** An error that escapes from a callback, a finalizer or an exit handler fails the stream whose `append` raised it. Its traceback says which that is.
A callback that runs on the job's own thread, as on a future that is done, no longer counts as hearing of a failure either.

**Fix in Java.** An ended writer's refusal leads back to it. If one escapes from a stage, the client's `close()` or the JVM's end reports it, unless the job has looked at that stage.

**Rejected.** Counting every refusal in a callback, since a job may catch it. And reporting Java's `busy` and bad rows, since a job may retry them through a future that the client cannot see.

**Tests.** In `test_logged_errors.py` every case with status 1 failed before the fix, and so did `test_so_is_the_refusal_of_its_append` and nine cases of `RefusedStagesTest`.

**What is left.** An open Java writer's refusal stays in the stage's future: `RefusedStagesTest.aBadRowIsReportedToo` is a strict expected failure. Other kinds of stage were
[covered later](stages-that-hid-a-failure.md). Nothing waits for a Java stage that has not appended yet.

**Cost.** Closing a stream no longer ends a chain of callbacks quietly. The callback must catch the refusal, or the job must call `abandon()`.
