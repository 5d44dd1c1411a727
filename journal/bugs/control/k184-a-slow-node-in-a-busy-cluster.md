# K184: a slow node that is offered over half its capacity keeps its shards

**Found by** `LoadedPlacementTest.soIsOneInABusyCluster`, which was long an expected failure. [Two earlier cures](../../decisions/control/what-kept-a-slow-node-from-relief.md) cascaded. Five more were tried, on seeds 1 to 3.

| a busy node may be emptied if | relieved | `aHeavyUnevenLoad`: takeovers |
| --- | --- | --- |
| never, as kept | 0 of 3 | 21, 18, 19 |
| some prompt node has as much load | 2 | 38, 34, 50 |
| and it is under 85% of its capacity | 2 | 21, 33, 27, and one seed fails |
| and within a tenth of the median load | 3 | not recorded. Sound nodes were emptied in two of the three runs |
| some prompt node has as much, it waits over 400 ms, its load is not rising, and the rest stay under 90% | 0 | 27, 21, 25, and one seed fails |
| and within a tenth of the median load | 1 | 21, 25, 22, and one seed fails |

Each emptied sound nodes whose load had passed their capacity for a moment, which is the cascade again. That test stores no rows, so it cannot use [the measure that tells the two apart](../../decisions/control/full-or-broken.md).
**Fixed** by comparing the node's load with the median node's over both 5 s and 30 s, where each try above used one of them. See [why a node is slow](../../decisions/control/why-a-node-is-slow.md#a-slow-link-in-a-busy-cluster).
