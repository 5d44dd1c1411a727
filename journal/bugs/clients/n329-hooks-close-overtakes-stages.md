# A shutdown hook's close returned before earlier callbacks had run (N329)

Found by an independent model-run test of the fixes to names, types and writers. A hook that then saved what the callbacks had recorded saved too little. The fix of K140 caused it.

**Cause.** Earlier batches' stages had moved to a thread of their own, and a flush waited only for the hook's batch.

**Fix.** A flush or close in a hook waits for those stages too. It stops waiting if their thread needs a lock that the hook holds, which the JVM can tell, or if none has begun for as long as the client waits for a batch.

**Test.** `HookLocksTest`, which failed first. Giving up on stalled stages has no test.
