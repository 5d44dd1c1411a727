# Others' word for a death, a measured capacity, and a stricter test of room

[Thirty real machines](what-separate-machines-had-not-shown.md) left three faults of the control plane. All figures here are the simulator's, and none of this has run on separate machines.

## A frozen node's three delays

They had one cause: each node found a death by itself, and the slow and the far ones seconds after those that were already sending jobs to the heir.
A node's report now names the runs that it has itself found dead in the last 5 s. Another follows once two say so, if it has heard nothing for 1.2 s and its own ping is late.

| delay | now | test |
| --- | --- | --- |
| A slow standby accuses later | It takes over within 1.8 s. Before, it waited until a neighbour stepped in | `PlacerTest` |
| It refuses the jobs meanwhile, and their pauses grow | That lasts for one ping and one tick, so holding the calls was not built | none of its own |
| Far nodes believe the frozen one for 5 s more | All of 36 know within 1 s of the takeover | `ScaleTest` |

Only a node's own verdicts are passed on, or a rumour could keep itself alive. They name a run and not an address, so a node that restarts is not accused.
With three nodes there is only one other, whose word is taken. That one could already take every shard by stepping in. Six nodes that all crawl still lose no claim.

## A half-starved machine

It keeps up with the steady load and answers promptly, so no wait shows it. A burst does, but is over before the 4 s that a verdict needs. Emptying it is too much anyway, since it can carry half.
So a node now reads from the kernel how much of the time that it wanted was withheld by its host, and reports that much less capacity. The levelling does the rest, and the placer has no new rule.

| six nodes; the burst's p99, s | by the rating | by what it gets |
| --- | --- | --- |
| none starved | 2.7 to 3.1 | the same |
| one loses half | 8.4, 9.4; never set aside | 3.8, 3.9, and 5.0 on a later build |
| one loses 35% | not run | 4.7 |

It stays above the calm burst, presumably since the node still relays for a whole share of the jobs, and the takers have five shards each.

The mean forgets by work, not by time. Otherwise an emptied node would soon look sound and get everything back, which is what had happened.
It moves in quarters and only when nearly a quarter out, since hosts change from minute to minute. **It does not see** a processor that is merely slow, or a neighbour on the same machine.
And an idle virtual machine's waking may count as withheld, which I could not measure here.

## The cascade

[The earlier rule](a-cascade-of-emptied-nodes.md) let a third of the nodes lack room. With 24 nodes of 0.3 to 0.5 cores and a doubled load, the slowest six or seven were full and the rest prompt, so it saw room.
Nine were set aside in turn, four of them holding a shard from an earlier verdict. Other nodes that are late, but no outliers, are the sign that the outliers are only the first to be full. So that is now all that is counted.

| others that may be late | set aside | takeovers | append p99, s | back in, s |
| --- | --- | --- | --- | --- |
| a third, with outliers and those aside, as before | 9; 5 | 56; 47 | 9.3; 8.5 | 23; 9 |
| a tenth | 4 | 24 | 8.4 | 9 |
| **a twentieth** | 2; 2 | 23; 12 | 8.3; 7.2 | 4; 8 |
| none | the same | | | |
| control: never empty a node | 0 | 0 | 6.9 | 5 |

Figures are for seeds 1 and 2, or 1 alone. "None" is simpler, but among hundreds some node is always late. Up to six nodes the rule is about as before. CI holds it with `PlacementTest`, since such a run takes three minutes.

**Not reproduced:** on real nodes, most of the six verdicts were for log writes of over 1.2 s, which still need no room. I narrowed twelve nodes' links to the store by six different amounts and doubled the load.
At most one was set aside, presumably since most nodes were then behind together. Dropping that exception would leave a broken link unrelieved in a busy cluster, so it stays until a run shows the cause.
My guess is a slow store: the neighbours' probes are empty, and would pass where large writes do not. That was [reproduced and mended later](../../bugs/control/empty-probes-blamed-sound-nodes.md).
