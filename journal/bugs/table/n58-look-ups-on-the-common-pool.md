# N58: The Java client could not connect by name while the common pool was busy

Found by an independent model-run test of the wire protocol.

**Cause.** `Sockets` looked names up on the JVM's common pool, behind the application's own tasks.

**Fix.** It has a pool of daemon threads of its own, which end when idle.

**Test.** `aNameIsLookedUpWhileTheCommonPoolIsBusy` timed out before the fix. The script that showed the bug passes.

**Cost.** A thread for each look-up that is under way.
