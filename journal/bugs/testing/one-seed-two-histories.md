# One seed of the simulator gave two histories

**Found by** `SeedsTest.oneSeedGivesOneHistory`, once other fixes had moved seed 6 to a client that met three restarted nodes in one instant.

**Cause.** `Lineage` withdrew its questions in the order of a `Map.copyOf` whose keys were futures, which goes by identity hashes. Connections were then admitted in either order.
Both orders are right, but a failing seed could not have been replayed, and the test could fail by chance.

**Fix.** The copy keeps its order.

**How it was traced.** The first visible difference was a writer's random id, some steps later. Logging each draw, then each choice of a node, then each change of a connection led back to it.
