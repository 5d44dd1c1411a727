# The last survivor of many nodes replayed all their rows at once

**Found by** an independent model-run reading of the code, as a lead.

**How it showed.** In the simulator nine of ten nodes died while packs were held up. The tenth took every shard, and held several times its `row-memory`. A real node
would run out of memory, restart, and do the same again.

**Cause.** Appends and the standby each had a bound. Takeovers had none.

**Fix.** `ReplayMemory` paces their reads. Once replays hold one `row-memory` together, only the oldest goes on. None goes on while the shards that are served
hold one and a half, until packing has freed some. Rows whose bucket is silent do not count, since they would hold up sound shards for as long as the outage lasts.

A limit on the number of takeovers was rejected: shards in a lost bucket would fill it, and one shard can hold a node's whole memory.

**Test.** `LastSurvivorTest`.

**Cost.** Such a survivor serves its shards one after another. The bound is about two and a half `row-memory` and one shard, and each waiting replay still reads its first 24 objects.
