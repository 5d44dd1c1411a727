# N153: A node that started on a hung disk hung too

**Found by** an independent model-run test of the log.

**How it showed.** The process held its port, never became ready, and logged nothing.

**Cause.** All of the cache's calls had a time limit but the first, which makes and locks its folder.

**Fix.** That call goes through `DiskCalls` too, and so does the look at the disk's size for the default `cache-size`, which the first fix overlooked. After five seconds the node warns, and runs without a cache until it restarts.
The other use of `dir` at the start, for native libraries, happens only when the temporary folder is full as well, and a node cannot run without those.

**Test.** `DiskPackCacheTest.aDiskThatHangsFromTheStartLeavesTheCacheEmpty` timed out before the fix. The finder's script passes.

**Cost.** A disk that takes over five seconds to clear the last run's packs leaves that run without a cache.
