# K132: a shard was handed to a node that had not read its log

**Found by** a benchmark of thirty nodes, in which moves stopped shards for 4 to 16 s.

**Cause.** There were four ways to it.

1. An owner that lagged, or whose log write was late, did not ask its successor to read at all.
2. One that asked went ahead after 3.6 s, or at once if the read failed.
3. A node that was set aside closed its shards as soon as it saw the map.
4. Its takers began their takeovers before reading, and a node holds the calls for a shard that it is taking.

**Fix.** An owner lets go only when its successor says that it has read the log. After a failure it serves on, and asks again. A taker reads first, and then begins its takeover.
Only a node that is stopping still goes ahead, after 4.8 s without progress. The call is one that 0.3.0 answers.

**Tests.** The first three of `ReadyTakersTest`, which all failed before. The third at first held reads of a log that had nothing to read, and so failed with the fix too.

**Cost.** Relieving a slow node takes one more look at its log: in `TroubleTest` its appends' p99 went from 3.2 to 3.4 s. Its taker is now more often the quicker, so more of its claims count as lost.
A node that cannot read logs holds up the levelling towards it, and no longer the shard.
