# Refusing `routes` could end a node's own feed of routes

**Found by** the simulator: 11 of 571 seeds failed, seed 249 with a scan that never finished.

**Cause.** The [fix for a node that cannot read the store](../control/blind-node-holds-every-shard.md) refused every call for
routes. The node's own feed makes that call too, and ended at the refusal. That fix had been run against its scenarios, and not against random seeds.

**Fix.** A node keeps its own routes fresh while it refuses them to clients.

**Test.** `SeedsTest` failed at seed 249 before the fix.
