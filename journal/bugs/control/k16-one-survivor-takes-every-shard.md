# K16 and N57: one survivor took every shard, and a full node was given a dead node's

**Found by** the project's own bench (K16, in [a frozen run](../../decisions/control/recovering.md#a-full-heir)) and an independent model-run test of the cluster's history (N57).

**How it showed.** Of two survivors, one had fallen behind a few seconds earlier. It passed its turn, the other ended with ten shards of twelve, and checkpoints took 30 s.
In a cluster of four, a node whose store answered a second late was given two of a killed node's shards, though two peers were idle.

**Cause.** One rule spared an heir that had failed lately, whatever that did to the rest. An earlier change had stopped sparing full heirs at all, since in a burst each
of two survivors is full by turns, and had changed `PlacementTest` to match. Drains had a third rule, which also let one of two take everything.

**Fix.** `Takers` decides for deaths, drains and strays. Unsteady nodes pass if the steady are the majority. At exactly half, the steady take all only if they have no
checkpoints queued and the load fits their capacity, and a node that has failed lately but is serving keeps its turn. When an heir does not act, the steady step in first.

**What failed.** "Pass only if more than half are sound", which the earlier entry proposed, breaks the promise for a full node in the commonest cluster, that of three.

**Tests.** Five cases of `PlacementTest` failed before, among them the original `aFullNodeIsGivenNothingByAMoveADrainOrADeath`, which is back.

**Cost.** The promise that a full node is given no shard has an exception, which the manual now states: one of two survivors takes its half in a burst, or when the other lacks
the room. Both cannot hold at once. A node that steps in for a full heir has not followed the log, and replays it.

**Later.** Before 0.3.0 one placer took over, with standbys that are named ahead and without regard to load (K165). The manual has since promised only that a node which is *set aside* gets no shards.

N57's script still checks the old promise. It passed on 0.3.0 and failed once on 0.4, which was traced to the script. It kills a node once the slow one calls itself unsteady, and that has two causes.

| the slow node is unsteady because | 0.3.0 | 0.4 |
| --- | --- | --- |
| it has been set aside, after 5 to 8 s. That is what the script usually meets | given none, in 3 runs of 3 | given none, in 4 of 4 |
| its loop has lagged for 0.4 s before that, as on a crowded machine. Pauses of 0.7 s forced it | given 1 of 3 shards | given 2 of 5 |

So the releases do the same, and the script's verdict depends on the machine. The failed run's log was not kept, so that it met the second case is inferred.
Release 0.4 set the node aside about 1.7 s later, which leaves more time for that case. Standbys were left as they are: one that changed with each lag would have to read its logs anew.
