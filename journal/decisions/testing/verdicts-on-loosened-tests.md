# Verdicts on the tests that were loosened before 0.4

Two independent model-run judgements of K157 to K176 and K186, each by a model that made none of the changes. The second also restored what it found too loose.
They read the change or today's check. Rows marked † rest only on the earlier readings' accounts.

*Restored* is strict again. *Sound* needs nothing. *Weaker* is still too loose.

| id | verdict | why |
| --- | --- | --- |
| K157 | **restored** for a third of the faults | [One run has cores of its own](a-quiet-history-run.md), and no excuse for waits. The other runs keep `--busy-machine` |
| K158 † | sound | No check changed. The system was fixed |
| K159 | **restored** | The store's trail must prove each object late. In the quiet run a fault must have held it up, and every run may leave only ten for each fault |
| K160 | sound | Seeds 1 to 5 gave 1.35, 1.08, 1.87, 1.31 and 1.56. No document promises 1.5, which only some seeds meet. Twice is the limit for every other slow node. The commit should have said so |
| K161 † | sound as tests | The assumptions fix nothing, but each keeps its expected failure |
| K162 | wrong, partly **restored** | A bug leaves the list when it is fixed. K124, K131 and the rest of K146 have expected failures again. K131 shows in the simulator too, once nodes are nearly full and most tables are flooded |
| K163 † | wrong for K103, K104 and K106 | A stated limit is no fix, so they were taken up as bugs, and have entries of their own. The clear refusal of a batch that would end the node is sound |
| K164 | **restored** | The stock readers' tests run with the default wait. The history check's 1 s now serves it: rewrites outlast that, so it meets versions that must be withheld |
| K165 | sound, narrower | An heir is named before the death, and a full one serves sooner than none. Moves and drains still avoid it. A node has only so many neighbours to inherit from it, so no test can ask for a different heir for each of many shards |
| K166 | partly **weaker** | The overload is now twice the measured capacity, and the real crawl is an expected failure. A lossy link's time to replacement should be asserted, over several seeds. Its relief, the share served and the burst are |
| K167 | **restored**, but for broken tables | `history-run-backups` has backups and restores, two placers, and killed and frozen movers. Broken tables need a flood on eight more cores, so only the simulator and `test_damage.py` have them |
| K168 | **restored** | `history-run-upgrade` rolls from 0.3.0 with faults between the nodes and on both sides of the change of level. `test_rolling_upgrade.py` kills an old and a new node while they run side by side. Every eleventh seed changes level under faults |
| K169 | **restored**, but for a backup across a loss | A fenced open is excused only until the operator has admitted new streams. Every seed with a loss ends with a checked backup and restore. The three codes need an operation that began before the loss, which is sound |
| K170 | sound | Those audits assume a store that keeps its objects. Only a test that breaks that turns them off |
| K171 | **restored** | `RefusedStagesTest` and `HookLocksTest` are back, with the fixes of K111 and K140 |
| K172 | **restored** | `test_known_exits.py` pins K112. The tests of many and of unusual values have three nodes again, so their rows can be forwarded |
| K173 † | **restored** | With the fix of K118 |
| K174 | one **restored**, the rest sound | `test_reloading.py` again has each node report both, without wanting health. `test_posted_rows.py` used the status only to pick its victim. `test_old_files.py` is about decoding, so its files must stay |
| K175 | one **restored**, the rest sound | Clients are upgraded after nodes, so old nodes are read by the old command. The five more calls ask for routes, and the bound on appends is the same. `LongLifeTest` has a real node forget a dropped table's schemas |
| K176 † | sound | Restored earlier. `TroubleTest`'s relief, `LoadedPlacementTest`'s second look and the narrow excuse for `limit_exceeded` were seen in today's code |
| K186 | two **restored** | `soIsOneInABusyCluster` is back with its limits, and fails on all three seeds, as expected (K184). `test_removing_rows.py` draws 20 changes again, and passes. The bound of four rewrites a day caused a wrong answer, and rightly went |

## Tests that the fixes of 0.4 loosened

| what | verdict | now |
| --- | --- | --- |
| The history check allowed `commit_forgotten` for any batch but a writer's last, and for any change | **restored** | The record must leave room for another owner or 8,192 batches since, or show another change. A widened float is excused while N282 is open |
| The simulator allowed it for any sort, and always had for any commit | **restored** | A sort needs a rival with other terms, and a commit eight others, or else an accepted loss |
| The history check hid `checkpoint-again://`, and looked up only as Spark | **restored** | It also asks as PyIceberg, and filters on added columns. In one run PyIceberg misread 64 reads, and none of those versions had been offered to it |
| `Snapshot.encode()` lost its guard, since a node can replay a newer record before it learns the level | **restored** | Such a node asks the store for the level before it stores the snapshot. `accept-loss` has no such guard, but the simulator checks its snapshots too |
| `UpgradeTest` ran nodes that knew only level 3 | **restored** | They are this release's, and every case goes on to level 4 |
| `Backups` took "holds an earlier state" on trust, and checked nothing of that restore | **restored** | It needs an earlier run and a source that has changed. The finished restore is then opened and checked |
| `DrawnRepeatsTest` let any earlier batch be forgotten, and a committed part after a widening | **restored**; an expected failure | A batch may be forgotten only after a restart. The part is N282 |
| `SinkTest.aDeadLetterAddsNoColumn` got other rows | sound | Its assertions are the same, and the manual says that the old rows gain a string. They deserve a test of their own |
| `test_rolling_upgrade.py` ran `verify` with no timeout | **restored** | |

## What the history check has gained

It now has columns that posts bring, rules whose old changes arrive again, and parts that are staged again after their commit. CI also waits for erased rows to leave the data files.
That wait now has the time that the manual gives a dead owner's uploads, and spares those that landed after their sweep, as the wait for an empty bucket does.
Its first upgrade with such parts doubled four rows before the level had risen. That is 0.3.0's fault, whose fix needs level 4, so upgrades leave those parts out.

## Open bugs that have no test

| id | why |
| --- | --- |
| K119 | The record was lost, so nobody knows which check failed |
| K123 | It takes an hour on real nodes, and the cause is unknown |
| K128 | It showed only on thirty machines. `CascadeTest` is the simulator's version, and passes |
| K135 | The cause is unknown, and a test could not tell it from a crowded machine |
| K142 | These are seconds of real links and cores, or need a million tables. The scan at a frozen node [has one now](reading-of-the-tests-that-0.4-changed.md) |
