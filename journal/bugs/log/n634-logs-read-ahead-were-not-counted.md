# N634: logs that were read before a hand-over had no bound

**Found by** an independent model-run test, by reading. The simulator showed that such a replay counted for no memory. No node was seen to run out.

**Cause.** `ReplayMemory` paced a shard only from the start of its takeover. The reading that comes before a planned move, or before a slow node is relieved, passed for a standby's, and the standby's bound did not know it either.

**Fix.** It is paced and counted from its start, until the shard is taken or the reading is dropped. A node that has no room for the log now refuses it while the owner still serves.

**Test.** `PreparedReplayTest` failed before.

**Cost.** While replays fill their memory, a takeover can wait about 7 s behind a log that was read for a move which then did not come.
