Superseded by [one ordinary shutdown hook](../../decisions/clients/one-shutdown-hook.md).

# A Java stage on `whenReady()`, or of two futures, hid a writer's failure

**Found by** an independent model-run test of [an earlier fix](refused-append-only-logged.md).

**How it showed.** A writer was fenced with a batch queued, and the job went on with `whenReady().thenRun(() -> writer.append(rows))`. It exited 0 with no row stored, and printed nothing.
So did an append in `thenCombine` or `exceptionallyCompose`. In the other direction, a job that stored refused rows elsewhere with `exceptionallyCompose` exited 1.

**Cause.** What `append` throws counts as seen unless it escapes from a stage that the client watches. It watched none of these, and `whenReady()` gave a plain future.

**Fix.** Every kind of stage on a batch's future is watched. `exceptionallyCompose` counts as seeing a failure once the stage that it returns has succeeded, or if its handler calls `System.exit`.
That last case was missed at first and gave status 1, which `aHandlerThatExitsHasSeenItsFailure` showed.

**Undone.** The stage on `whenReady()` was watched too, and a second independent test found what that broke. `close()` threw in jobs that had caught the error through a loop's own future, or as an exception of their own.
A recursive loop overflowed its stack after about 810 batches, not 1,450. That stage is unwatched again.
The future that it returns is now a writer's, so a `join` or a handler on it counts as seeing a batch's failure. It did not before.

**Tests.** Nine new cases of `RefusedStagesTest` failed before the fix. Five, in `norIfItWaitsForRoomAnd` and `aBatchThatWaitedForRoomFailsLikeAnyOther`, failed while that stage was watched.

**What is left.** The client cannot watch a stage of a future that is not a writer's, such as `allOf`'s or `runAsync`'s. `aFailureInAnotherFuturesStageIsReportedToo` is a strict expected failure,
and so is `aFailureInTheStageThatWaitedForRoomIsReportedToo`.

**Cost.** A job that gets such a refusal only through another future must open the stream again and ask where to resume, or `abandon()` the writer, as for any other failure.
