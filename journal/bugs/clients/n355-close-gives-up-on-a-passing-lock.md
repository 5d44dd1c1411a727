# A shutdown hook's close sometimes returned before earlier callbacks had run (N355)

Found by an independent model-run test of [the fix of N329](n329-hooks-close-overtakes-stages.md).

**Cause.** The wait ended as soon as the callbacks' thread was seen to need any lock of the hook's. `close` holds the writer's own monitor for a moment, and one look at that moment was enough.

**Fix.** A lock counts only if the hook holds it while it waits for a future. The hook must be in the same wait before and after the look.

**Test.** `HookLocksTest.soDoesAFlushThatBeganUnderThatLock` holds a lock for a second and then lets go. It failed first.

**Cost.** A hook that holds a callback's lock and polls its flush, or waits for it through a latch, now waits for `connectTimeout`.
