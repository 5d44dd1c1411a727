# Thirty nodes, beside a control

[The last run at 30 nodes](what-separate-machines-had-not-shown.md) had checkpoint p99s of 5 to 7 s, and 13 to 15 s with faults. [The one before](two-questions-for-separate-machines.md), of `4eae4b96`,
had 2.8 and 4.6 s. The hosts withheld more CPU the second time, and the earlier build was not run beside it, so a regression was not ruled out. Since then, jobs keep a spare connection,
logs write on one beat, and a node's capacity follows what its host withholds.

**On the same machines in the same hour, is today's build better or worse at 30 nodes than `4eae4b96`, and how near is it to [the targets](../../../docs/scaling.md#thirty-nodes)?**

One machine cannot carry a tenth of this load. It takes 30 nodes, with 20 stores and 20 load machines. The two builds will alternate on them, and three nodes at a tenth of the load give the comparison.

**With no fault, today's build is no worse. With faults, its two worst bursts were worse than any of the old build's, and two runs of each cannot tell that from chance.
One burst met the target of 2 s, and every other target for waiting was missed.**

A first attempt cost about 400 core-hours, and **its results were lost** before anything was written down. This is the second, which cost 263.

## The rig

`new` is `4c90aef0` and `old` is `4eae4b96`, each with its own client. Nodes had 4 cores of a 6-core virtual machine, stores 5 cores and four buckets, and load machines 7 cores.
All ran as deployed, and each run began with empty stores. No machine was left out, so **the stores and the load were not all sound.** Traffic was tunnelled, and processors may differ by up to twice.

To fit more bursts in, `ten-times` lasted 165 s, with bursts at 60, 90, 120 and 150 s. The file has them at 90 and 170. The hot table's owner froze for 10 s in the third.
In the fourth, its owner by then and two other nodes were killed. So a kill may still feel the freeze. The bench was patched to start once every machine was ready, and to list each wait. The scripts are in `fc95f040`.

## The two builds

Waits are in seconds, and the runs are in their order. Withheld cores are those of the mean machine and of the worst, in the burst's first 4 s.

| run | burst | p50 | p99 | the median node's p99 | hot table | withheld from nodes | stores | load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, new | first | 1.05 | 3.70 | 1.74 | 5.0 | 0.53, 1.7 | 0.60, 1.8 | 0.88, 3.3 |
| 1, new | second | 1.07 | 1.76 | 1.48 | 2.5 | 0.45, 1.9 | 0.51, 2.2 | 0.63, 2.3 |
| 1, new | one frozen | 1.12 | 8.74 | 1.63 | 9.9 | 0.55, 2.8 | 0.53, 1.9 | 0.58, 1.8 |
| 1, new | three killed | 1.37 | 4.35 | 1.99 | 6.8 | 0.37, 2.2 | 0.65, 2.3 | 0.66, 2.5 |
| 2, old | first | 1.10 | 3.68 | 3.10 | 5.4 | 0.24, 1.3 | 0.52, 1.9 | 0.67, 2.0 |
| 2, old | second | 1.09 | 2.09 | 1.47 | 3.2 | 0.27, 1.3 | 0.38, 1.5 | 0.52, 1.7 |
| 2, old | one frozen | 1.14 | 3.17 | 1.76 | 3.7 | 0.28, 1.3 | 0.38, 1.6 | 0.81, 2.9 |
| 2, old | three killed | 1.41 | 3.82 | 2.28 | 5.0 | 0.39, 1.1 | 0.59, 2.3 | 0.53, 2.2 |
| 3, new | first | 1.04 | 3.75 | 1.52 | 4.7 | 0.55, 2.4 | 0.33, 2.1 | 0.55, 2.0 |
| 3, new | second | 0.98 | 2.04 | 1.26 | 2.0 | 0.42, 1.8 | 0.27, 1.4 | 0.61, 2.2 |
| 3, new | one frozen | 1.10 | 3.31 | 1.87 | 5.3 | 0.47, 1.7 | 0.51, 1.5 | 0.66, 2.5 |
| 3, new | three killed | 1.40 | 13.42 | 2.16 | 16.6 | 0.46, 2.2 | 0.56, 2.4 | 0.66, 1.6 |
| 4, old | first | 1.26 | 7.94 | 1.82 | 5.2 | 0.52, 2.2 | 0.38, 1.3 | 0.40, 1.4 |
| 4, old | second | 1.25 | 4.06 | 2.85 | 4.4 | 0.53, 2.8 | 0.45, 2.4 | 0.58, 1.7 |
| 4, old | one frozen | 1.25 | 5.34 | 2.06 | 5.8 | 0.58, 2.2 | 0.51, 1.8 | 0.75, 2.6 |
| 4, old | three killed | 1.55 | 5.29 | 2.50 | 9.6 | 0.48, 2.7 | 0.60, 1.9 | 0.51, 1.7 |

| run | append p50 | p99 | longest | shards handed over before any fault | changes of capacity meanwhile | nodes set aside in all |
| --- | --- | --- | --- | --- | --- | --- |
| 1, new | 0.24 | 1.10 | 13.2 | 43 | 31 | 2 |
| 2, old | 0.19 | 0.84 | 4.3 | 0 | | 0 |
| 3, new | 0.24 | 1.37 | 15.3 | 50 | 33 | 1 |
| 4, old | 0.20 | 1.63 | 9.3 | 44 | | 6 |

Run 2 had the least starved nodes. Run 4 was starved like runs 1 and 3, and is the fairer control. That the old build then took 4 to 8 s with no fault suggests that the last entry's 5 to 7 s were no regression.

Run 5 divided the same machines into ten clusters of three nodes, five for each build, with a tenth of the load and two bursts each.

| build | p50 | p99 | hot table | withheld from a cluster's mean node |
| --- | --- | --- | --- | --- |
| new | 0.63 to 0.84 | 0.93, 0.95, 1.01, 1.02, 1.14, 1.17, 1.19, 1.21, 1.34, 1.87 | 1.0 to 1.6 | 0.1 to 0.8 |
| old | 0.79 to 1.07 | 1.24, 1.27, 1.31, 1.32, 1.37, 1.37, 1.45, 1.60, 1.63, 2.11 | 1.1 to 1.9 | 0.1 to 1.1 |
| new, in a trial of the rig on other machines | 0.67, 0.75 | 1.00, 1.20 | 1.1, 1.4 | 0.3, 0.6 |

## Other trouble, on the new build

Early in runs 6 and 7, hosts withheld 0.5 to 0.6 cores from the mean node, 0.6 to 0.7 from stores and 0.7 to 0.8 from the load, and up to 2.9 from one machine.

- **A rolling restart.** Run 6 stopped a node every 8 s, twelve in all. Each took 8 to 16 s to stop and 9 to 24 s to be ready, so up to five were stopping or starting at once. No call failed.
  The append p99 of the median second rose from 0.47 to 3.1 s, and that of the worst was 12.9 s.
- **A slow node and a narrow store** followed, 20 s before a burst, and 9 s before the last restart ended. The node was stopped for 80 ms in every 100, and the store had 86 of the 430 Mbit/s that it used.
  The p50 was 1.6 s and the p99 15.7 s, or 15.5 s for tables whose metadata lay elsewhere. The hot table took 12.4 s. The link was restored 14 s into the burst, so **these tails are lower bounds.**
  The slow node lost its shards after 19 s. Three other nodes, which logged timeouts to that store, had 87% of the waits over 4 s among tables elsewhere. I think that their packs lay there.
- **Twice the load.** Run 7 offered 8 million rows a second for a minute, without bursts. The median append never passed 0.38 s. The p99 was 1.8 s in the median second, and 14.8 s in the worst.
  The surge's last row was stored within 10 s of its end. One node was set aside before it and one during it, with no cascade. The report counts rows by when they fell due, so I have no figure for the rate kept.

Every run had all its rows acknowledged. Those at 30 nodes read back 6,000 tables each, or 5,700 in run 3, with their receipts, and found nothing lost, doubled or wrong.
**The hot table was checked only on three nodes.** Run 3 tried, and my limit of 75 s cut the reading off.

## What makes the tail

None of this was mended or tested apart.

1. **One or two nodes.** With no fault, two nodes had 70 to 100% of the slowest 400 checkpoints. Often their hosts withheld 1 to 2.4 cores, but some had lost none.
   Run 1's 8.7 s was not the frozen node's. Another had lost half its cores 7 s before the burst, for 15 s, and was not set aside.
2. **Capacity follows starvation that is over by the time shards have moved.** It changed every 4 s somewhere in the cluster, and a shard moved every 2 to 3 s.
   Fewer nodes were set aside than in run 4, but as many shards moved, and the longest append was longer.
3. **Some moves stop a shard for seconds.** The new build's median replay took 0.4 s, but 36 of 512 took 3 to 16 s, against 4 of 174 for the old one. About half of the 36 were on nodes
   that had lost under half a core. One shard is nearly 1% of the load, so one or two such moves set a p99. Run 6 had 15 of them, and its count includes the short replays of warming up.
4. **The placer moves inherited shards again during the burst.** In run 3's kill, one starved heir took 9.5 s over its replay. Two other shards were served within 2.5 s, were passed on
   1 to 2 s later, and stopped for 4.4 and 6.4 s more.

So the next things to try are a move whose taker has caught up before the giver stops, and no levelling while checkpoints wait. Fewer nodes were not tried, since thirty miss the targets.
