# What separate machines had not yet shown

[The last runs](two-questions-for-separate-machines.md) left three questions that one machine cannot answer.

1. **Do the promises hold through real cuts and power losses?** On one machine a cut is a relay that stops, and a killed process keeps its unsynced writes and closes
   its sockets. Five small machines can answer: a store, three nodes and the history check.
2. **Do 30 nodes carry a rolling restart, and twice the load without [a cascade](a-cascade-of-emptied-nodes.md)?** One machine cannot carry a tenth of that load.
3. **Is the tail at 30 nodes now that of three, with faults too?** The frozen and slow rows were measured with starved load machines. The same cluster answers this.

**The promises held. The tail was worse than before, a rolling restart failed no call but cannot be timed from this run, and the doubled load gave no verdict.**

## The history check

It passed: 330 s of load with ballast and one flood, 58,297 batches and 5,927 checkpoints, on the build before the cascade's fix. Seven cuts parted a node from everybody, from its peers,
from the store or from both, two of them one way. Six power losses dropped unsynced writes: two on one node, two on all nodes and two on the store, the last two together.
Waits were not judged, and the longest was 24 s. `OnlyLiveDataRemains` and `LookUpsShowEveryMerge` had no cases.

## Thirty nodes

The rig was as before, with 19 stores and 21 load machines. Before each run I left out the store and the three load machines that had last lost the most CPU to their hosts. **That failed to make them sound,**
since others were starved by then. Hosts withheld 0.7 cores from the mean node and up to 3.4, against 0.45 and 1.5 in the best earlier run. Stores lost up to 3.8 of 6, against 0.9.
The earlier build was not run beside this one, so **a regression is not ruled out.**

| run | burst | p50 | p99 | the hot table |
| --- | --- | --- | --- | --- |
| ten clusters of three | no fault | 0.85 to 1.37 | 1.15, 1.30, 1.37, 1.45, 1.46, 2.02, 2.08, 2.12, 2.43, 2.74 | 1.2 to 3.4 |
| 1 | no fault | 1.40 | 6.60 | 8.6 |
| 1 | one node frozen | 1.43 | 13.3 | 18.1 |
| 1 | three killed | 1.92 | 15.3 | 16.3 |
| 2 | no fault | 1.65 | 5.28 | 6.8 |
| 2 | a node at a fifth of its CPU, and a store at 110 Mbit/s | 1.78 | 17.8, and 8.6 for tables whose metadata lay elsewhere | 6.4 |

Every load machine saw much the same tail, so this time it came from the cluster or its stores. The frozen node's shards were served 1.8 to 2.3 s after the freeze, so it was not the takeover.

**One node made the tail of run 1's first two bursts:** nearly all of the slowest 400 checkpoints were in its shards. Its host withheld three of six cores. The placer had set it aside, gave it shards again 25 s
before the first burst, and did not set it aside again. So it does not cope with a machine that is half starved. The kill's tail lay in shards of two heirs, one of which took 6.2 s over a replay.

- **Run 1** read back 3,000 tables, and found nothing wrong. My time limit cut off the reading of the hot table, during which a store's disk had filled.
- **Run 2** then doubled the load. Six nodes were set aside in the first 27 s, most with log writes of over 1.2 s, which [the rule](a-cascade-of-emptied-nodes.md) takes for hardly serving.
  **So a cascade is still possible.** At 41 s a store's disk was full, and the load never finished. The run lost 27 claims in all, and its rows were not checked.
- **Run 3** restarted a node every 8 s, all thirty. No call failed, and 4,500 tables were right, the hot one included. The append p99 was 9.4 s. That of the median second
  was 8.4 s during the restarts, and 9.7 s before them.

The placer also set starved nodes aside with no fault on, four times before the first burst of run 1. They came back after their rest, and some were set aside again.

## What a frozen node costs

The earlier 6.1 s was mostly not the freeze, I think. Appends' p99 had been 1.6 to 6.7 s for 25 s before it, and one load machine, with a twentieth of the checkpoints, had half its cores.

I froze three of 30 simulated nodes in turn, each 0.2 s into a burst of 726 checkpoints.

| nodes | p99 without the freeze | with it | the slowest |
| --- | --- | --- | --- |
| all alike | not run | 2.2, 2.2, 2.2 | 3.2 |
| every fifth at 40% of the speed | 3.0, 3.3, 3.5 | 3.2, 3.6, 4.5 | 5.7 |

Jobs that were connected to the frozen node, and relays to it, left in time. The slowest calls showed three other delays. [They were mended later](frozen-starved-and-full-nodes.md).

- A standby that is slow itself [accuses later](judging-by-waits.md#a-slow-node-accuses-later), though other watchers have already sent the jobs to it.
- It refuses those jobs meanwhile, so their pauses grow to 2 s. Their route does not change when it takes over, so nothing wakes them. It could hold their calls instead.
- Nodes that do not watch the frozen one believe its last status for 5 s more. If its heir passes a shard on in that time, they route to the frozen node again for about 0.5 s.
