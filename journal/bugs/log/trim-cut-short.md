# A crash between a snapshot and its trim left an idle shard's old log

**Found by** an independent model-run reading of the code, as a lead.

**Cause.** Only a new snapshot trims, and a shard without new rows makes none. Storage was wasted, and no row was at risk.

**Fix.** An owner that has made no snapshot by its first `pack-interval` lists the log once, and makes one if something is left over. A snapshot after every
takeover would have been simpler, but costs an upload of the whole state.

**Test.** `DeletionTest.theNextOwnerOfAnIdleShardFinishesATrimThatWasCutShort`.

**Cost.** Two listings for each takeover of an idle shard.
