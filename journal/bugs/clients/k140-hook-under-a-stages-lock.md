# A shutdown hook that appended under a callback's lock stalled, and exited 1 (K140)

Found by an independent model-run reading of deleted tests (K171).

**Cause.** Once the JVM is ending, `append` waits for its batch. An earlier batch's callback blocked the client's only thread on the hook's lock, so no answer was read.

**Fix.** From then on, the stages of earlier batches run in order on a thread of their own. A late append waits only for its own answer, and the exit still waits for the stages.

**Limit.** A callback that had already begun on the client's thread when the JVM began to end can still block it.

**Test.** `HookLocksTest`, which failed first. The deleted test of that name had a node that answers only after a second append, which no waiting append can pass.
