# Only the last release rolls, and nodes serve only at its level or above

## The problem

With level 5, nodes would have written at three levels, and CI would have built three old releases. Branches in six classes existed only to write as 0.3 does, and a cluster at level 3 silently lacked the safeguards of level 4.
Data of every release must still open.

## What a node does with a cluster at level 3

| option | |
| --- | --- |
| Refuse it, and ask for 0.4 first | Old data would not open directly |
| Serve at level 3 until the level rises by itself | That keeps every branch, for one minute's use |
| Fence every log, as for formats 1 and 2 | Needless. Nodes of 0.3 know about levels: one that was overlooked cannot read past a newer record, and stops when it learns the level |
| **Refuse while a node of 0.3 runs, and otherwise raise the level to 4 before serving** | Built, in `Upgrade` |

It stops at 4, and not at 5, so that going back to 0.4 stays possible until the usual rise. A node of 0.4 that still runs at level 3 does not hold it up, since it would make the same rise itself.

`Levels.LOWEST` had meant both the lowest level of a running cluster and the lowest version of an envelope. The second is now `Levels.FIRST`, and stays 3.

A first simulator test expected level 5 soon after the upgrade, and timed out. A killed node's heartbeat holds the rise back until it expires, for 0.3 as for any release. Deleting it in the upgrade could delete a new node's at the same address, so it stays.

## Fixtures for a level that is still changing

`SpecimensTest` compared the code with the newest level's frozen bytes, so each new field would have meant writing fixtures again. It now compares what is not marked as newer with the last frozen level, and sends the rest through a round trip.
That is stricter in one way: a field that lacks its `@Since` fails at once, where writing the fixtures again used to hide it.

## Tests

The builds of 0.2 and 0.3 left CI. The fixtures show that their data opens, now at level 4 from the first write, and that batches with the old digests are still told from other rows. The simulator's `UpgradeTest` shows the refusal, the fences and a bucket that is down.
What is no longer tested in CI is a real process of those releases that runs or wakes beside a new node. `check-local --upgrade-from` still does that for any old checkout.
One run by hand used real nodes of 0.3. A new node was refused beside them and upgraded once they had stopped, a repeat of an old batch stored nothing, and an old node could not start afterwards.
