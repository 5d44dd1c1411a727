# Levels: an envelope names the lowest version that holds its contents

## The problem

After [format 3](upgrade-to-format-3.md), changes of format must roll. That needs three things that were missing: writers that hold back what older nodes cannot read, readers that
refuse what they do not know, and a moment at which holding back ends.

## Writing

| option | |
| --- | --- |
| Stamp every envelope with the cluster's level | Simple, but nothing checks that the contents fit the stamp. And all is unreadable to the older release from the moment of the raise, so the simulator could not hold two releases without a codec for each node |
| Leave out fields above the level while encoding | The owner would apply a field that no replay sees, against rule R1 |
| **Mark additions with `@Since`, measure the object while it is encoded, and throw if it is above the level** | Built |

A record without a mark has Jackson's own serializer, so appends pay nothing. Encoding without naming a level means level 3, so forgetting to pass one fails at once.
A node whose idea of the level is stale only writes less. That makes the level's home unimportant: it is a field of `cluster`, overwritten, and a late write that lowers it is harmless.
Put-if-absent objects for each level were considered, and would have been one more thing for backups and `verify` to know. To move the level into a log, only `LevelKeeper` and the
check in `ClusterFile.open` change, since writers ask `ClusterLevel`.

## Reading

From version 3 an unknown field or record is refused by name. Versions 1 and 2 are frozen, and stay forgiving because some of their fields were dropped.
A wrong guess: that Jackson's strict mode covers records stored as arrays. It skips their extra items, as the first test showed, so `WholeArrays` refuses those.

## Raising

"Every heartbeat shows the new level" is true too early: a node that is being restarted has none. So the condition must hold for 50 looks, a minute by default. Looks are counted, not time, so
that a paused node does not wake and raise at once. No safety rests on it, and the store is asked only while some node knows a level that is not reached.

The keeper first had a timer of its own. That changed every simulated history, and `LoadedPlacementTest` then saw one move where it allows none, on one of its two seeds, though no level was rising. It now runs
in the node's existing tick, and the test passes. So that test depends on its history more than it should.

## Testing a level that does not exist

A hook in the product would test the hook. `next-level.patch` instead adds a real record at level 4, the way that a developer would, and `test_next_level.py` compiles it and rolls a loaded cluster to it.
`LevelTest` has the races, on simulated nodes that only say that they know level 4.

## Level 4

A new or restored cluster now starts at the newest level. Starting at 3 would have left its first minute without the fixes that need level 4, for the sake of old nodes that it cannot have.
The made-up next release is gone, since `test_rolling_upgrade.py` now rolls a real 0.3 cluster to this one.
