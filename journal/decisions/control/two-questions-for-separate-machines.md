# Two questions that only separate machines can answer

On one machine, every link is loopback, and the nodes, the store and the load are slow or quick together. That leaves two questions.

1. **Do the copying pass and relayed appends still win over real links?** The first sends more bytes to save cores, and the second sends
   two thirds of all rows over one more link. Loopback charges little for either. Three nodes, two stores and two load machines can answer it.
2. **Is the tail at 30 nodes that of three?** [It was not](thirty-nodes-under-load.md), and the blame fell on single bad links and starved
   machines. Logs can now leave a slow bucket, and a placer empties a slow node. One machine cannot carry a tenth of this load, so it
   needs 30 nodes with their stores and load, and three nodes at a tenth of the load on the same machines for comparison.

**So far: copying and relaying neither win nor lose on these links. At 30 nodes the best burst had a p99 of 2.8 s, against an aim of 2 s and 1.7 s on three. Twice the load set off a cascade of moves.**

## The rig

Each node had 4 cores of a 6-core virtual machine, with default settings. For every three there were two blob services (6 cores, four buckets each) and two
load machines (8 cores). All ran as deployed. Traffic went through tunnels, which cost each node's machine about 0.8 cores. The machines' memory was touched once
beforehand, since their hosts back it lazily. Processors differed by up to twice, and hosts withheld 0 to 3 cores from a machine, changing from minute to minute.
**So the load's machines were not all sound,** although the worst were left out. No run lost, doubled or changed a row among those checked: a tenth or a twentieth of the
tables on three nodes, and 4,500 on thirty. The hot table was checked at 30 nodes only in the last run.

## Three nodes

Checkpoint p99 in seconds, one figure for each burst. "Never copying" and "straight" were patches to the same build. Ten clusters ran side by side.

| workload | default | never copying | clients go straight |
| --- | --- | --- | --- |
| `dense`, an earlier build, one cluster | 2.31, 3.82 | no figure | 2.74 |
| `dense` | 2.89, 2.12, 2.38, 2.27 | 1.77, 2.10 | 2.09, 2.72, 2.56 |
| a tenth of `ten-times`, first bursts | 1.70, 1.93, 1.54, 1.52, 1.50 | 2.15, 2.81, 2.09, 1.79, 1.68 | |
| second bursts | 1.67, 3.78, 1.58, 1.57, 1.78 | 1.78, 1.69, 1.83, 1.38, 1.64 | |

The differences between machines are larger than those between designs. On `dense`, four nodes that I looked at copied in only 20 to 301 of about 667 passes, since
their uploads queued. Nodes used 0.8 to 1.3 cores between bursts, whether they relayed or not.

Nine more runs never reached time 0. In five, my scripts wiped the store under the last run's nodes, and one started too late. Three had the newest clients against
nodes of an earlier build, and were still opening streams after up to 48 s. I did not find out why, and patched one build instead.

## Thirty nodes

| run | burst | p50 | p99 | the hot table | aim |
| --- | --- | --- | --- | --- | --- |
| 1 | no fault, but one store ran out of CPU | 1.26 | 4.60 | 5.6 | 2 |
| 1 | three nodes killed | 1.55 | 3.85 | 4.7 | 3 |
| 2 | one node at a fifth of its CPU, and one store's link at 180 Mbit/s | 1.31 | 6.23, for all tables | 3.4 | 4, for tables elsewhere |
| 2 | one node frozen, with a starved load machine | 1.40 | 6.12 | 11.5 | 3 |
| 3 | no fault, with logs in all buckets | 1.25 | **2.81** | 2.55 | 2 |

The victims were chosen by number, and not as the hot table's owner. Run 3 also had sealing from the home, and other machines, so the fix below has no gain of its own.
In run 2 the slow node was emptied after 7 s, and appends' p99 was under 2 s again after 10.

### Logs used 15 buckets of 80

Six of the twenty stores idled at 0.4 cores while the others used up to 3.3. A split's upper half took the bucket after its parent's, so twelve shards' descendants
never got past the fifteenth. And a log that left a slow bucket chose by its turn divided by the number of buckets, which was 0 for all: eleven went to the first together.
No test had more buckets than shards. Relatives now get distinct turns, and in run 3 the stores used 1.1 to 1.9 cores.

Changing where a new shard's keys lie would have spared each log its one move, but needs another layout in the format, and would not help clusters that exist.

### Twice the load

Run 3 then offered 8 million rows a second for a minute. Nodes used about 2.3 to 2.7 cores, and for 15 s the append p99 was under 3 s. Then the placer emptied one node
after another, 14 times in two minutes. Their shards went to nodes that were nearly full, replays took up to 32 s, and the replaying node was the next to look slow.
The append p99 reached 48 s, one stream waited 98 s, and the last row was stored 70 s after the surge had ended. Being late made more work.

### Not run

A rolling restart, the history check across machines, and fewer nodes.
