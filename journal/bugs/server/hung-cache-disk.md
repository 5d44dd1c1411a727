# A cache disk that hung stopped packs, large appends and merges

**Found by** an independent model-run reading of the code, as a lead.

**Cause.** Errors of the disk became misses, but a call that never returned kept its thread: a worker, or one of those that also encode log objects.

**Fix.** `DiskCalls` makes those calls on threads of its own. A caller waits 5 s. While a call is overdue, reads miss and nothing is cached, without waiting.

**Test.** `DiskPackCacheTest` puts a named pipe in a pack's place. Without the fix the read never returned.

**Cost.** A change of thread for each range that is read, which was not measured, and 32 idle threads. A node whose disk hangs already does not start, and so holds no shard.
