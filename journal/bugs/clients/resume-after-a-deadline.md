# A Java job that timed out and resumed was told that its rows might be lost

**Found by** an independent model-run test of the check of open writers, against the released build.

**How it showed.** While its node restarted, a job gave `flush` two seconds, opened the stream again and resumed from the cursor. Every row was stored once, and then
`Tidewater.close()` threw, in three runs of three. It takes batches large enough for the open to overtake them.

**Cause.** Asking where to resume excused only the writers that had failed before the open. This one was fenced by that open.

**Fix.** It also excuses the batches so far of a writer on which a wait has timed out. Excusing every earlier writer was rejected: a second task that used the same
stream by mistake would then hide the first one's loss.

**Tests.** `ShutdownHooksTest.aJobThatGaveUpWaitingAndAskedWhereToResumeIsNotToldAgain` failed before the fix. `butOneThatNeverLookedAtItsBatchesIs` holds the other side.
The finder's script now exits 0.

**A deadline on `allOf`'s future** cannot be seen, but that something waits can: a future counts its dependents, and ours know which are their own stages. A writer
with any other is now excused too, once the job has opened the stream again and asked where to resume. The count alone had been rejected, since nobody need ever join that future.
Both cases of `norIsOneWhoseDeadlineWasOnAllOf` failed before that. A `thenAccept` that nobody waits for still excuses nothing.

**Cost.** A writer keeps the futures of its batches under way. A job that makes an `allOf`, never looks at it, and resumes the stream from its cursor, is not told of the old writer's end.

**The library's own waits** passed for the job's, as a later model-run test found. `Tidewater.close()` waits through `allOf`, so it returned without its rows if another client of the JVM resumed the stream meanwhile.
It now waits on a future that the job never has. And the JDK's `orTimeout` and `completeOnTimeout` call `whenComplete`, so a fenced batch with a time limit counted as seen, and the JVM exited 0.
They now keep a timer of their own. `norIsAClientsOwnWaitALookAtItsBatches` and `norIsSettingATimeout` failed before that, and the finder's jobs now fail as they should on JDK 17 and 25.
