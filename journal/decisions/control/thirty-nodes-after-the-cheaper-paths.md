# Thirty nodes, after the cheaper paths

## The question

[The last runs at thirty nodes](thirty-nodes-beside-a-control.md) had a tail that one or two nodes made, and moves that stopped a shard for 3 to 16 s. Since then nodes warm up before they join,
placement no longer follows passing slowness, and a checkpoint costs a quarter less.

Thirty small nodes on one quiet machine of 32 cores (`scripts/trouble --nodes 30 --node-cores 20 --rate 0.25`) gave right answers throughout. They have no optimizing compiler and two thirds of a core each, so only the comparisons count.

| scenario | bursts' p99 before, during and after, in s | append p99 during | what else |
| --- | --- | --- | --- |
| `control` | 5.0; 4.6; 4.4 | 0.36 | no shard moved |
| `kill-third` | 3.6; 5.9; 7.0 | 2.0 | The burst that met ten nodes warming up was worse than the one that met their deaths |
| `node-crawls` | 3.9; 4.4; 3.5 | 0.47, and 1.5 on that node | four claims lost, and four needless splits |
| `rolling-restart` | not finished | | Each node's turn took 6 to 38 s, and my limit of 290 s cut the run off |

That machine carried a thirty-fifth of `ten-times`, its nodes all starve alike, and nodes that warm up take cores from the others. So it cannot say:

**At the full load, on machines that starve unevenly, what now makes the tail of a calm burst, of one that meets a kill or a freeze, and of a rolling restart?**

The smallest cluster that carries the load is the earlier one: 30 nodes, 20 stores and 20 load machines. Two runs should answer it, early enough to act on.

## The answer

**Every row was right, and every target for waiting was missed by far. The machines' network was the first wall, for 0.4 as well. Our own reactions to a full link then made it worse.**

The build was 1f2750fd3, with the earlier rig and the same sizes of machine. The runs took 218 core-hours. About 45 of those were lost to a first try at the control.
**No node in this entry had its start-up cache.** The cache is trained by a run of the bench, and the rig's patched bench waits for a signal that nobody gave it. I miscounted the caches, then blamed slow machines, and found the cause only after the last run.
Waits are in seconds. Withheld cores are those of the mean node and of the worst.

| run | burst | p50 | p99 | the median node's p99 | hot table | withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | first | 2.50 | 7.70 | 4.67 | 11.3 | 0.21, 1.0 |
| 1 | second | 2.52 | 8.19 | 5.23 | 15.5 | 0.18, 1.0 |
| 1 | one frozen | 2.80 | 13.78 | 4.86 | 21.4 | 0.17, 0.9 |
| 1 | three killed | 2.91 | 25.90 | 5.53 | 26.5 | 0.12, 0.7 |
| 2 | three during a rolling restart | 2.5 to 3.1 | 6.10; 6.64; 6.66 | 5.1 to 5.6 | 7.2 to 10.0 | 0.3, 2.7 |
| 2 | just after it | 2.09 | 6.04 | 4.37 | 6.7 | 0.21, 2.0 |
| 2 | a slow node and a narrow store | 2.80 | 27.75 | 25.44 | 14.3 | 0.22, 1.2 |
| 0.4 | first | 1.71 | 9.54 | 3.01 | 40.8 | 0.14, 1.6 |
| 0.4 | second | 1.60 | 5.73 | 2.84 | 29.4 | 0.14, 1.9 |

| run | append p50; p99 | longest gap | nodes drained at once | shards at the end |
| --- | --- | --- | --- | --- |
| 1 | 0.34; 9.2 | 57 | up to 8 | 134 |
| 2 | 0.35; 5.5 | 33 | up to 8 | 128 |
| 0.4 | 0.27; 3.0 | 79 | none | 120 |

Each run read back 6,000 tables, and found nothing lost, doubled or wrong. The hot table was not among them. Only two nodes were rolled: they took 13 and 8 s to stop, and 25 and 63 s to be ready.
The narrow store had 86 Mbit/s from second 168, and the slow node ran for 20 ms in every 100 from second 160.

## The network

A node's process used 1.5 cores of its four between bursts, and under 3 in one. Its machine used over 4, because all traffic passes through a tunnel, and that tunnel is one thread.
On one node, with no burst, that thread was 74% busy, and over run 1 it was close to full.

| one node's traffic, each second | packets out; in | MB out; in | sockets |
| --- | --- | --- | --- |
| jobs | 4,600; 4,500 | 5; 22 | 3,983 |
| other nodes | 5,200; 6,000 | 5; 24 | 228 |
| stores | 2,700; 2,100 | 66; 36 | 986 |

So these machines act like nodes with a link of about 1.5 Gbit/s for both ways together. The median node of 0.4 took 2.9 s, where the release before it had taken 1.3 to 1.7 s on such machines on another day.
We cannot tell from these runs whether the machines or 0.4 had become slower.

## What we did to ourselves

The median node was 1.7 times as slow as 0.4's, on the same machines within half an hour. The logs showed five causes, and all five were [changed afterwards](a-cascade-of-full-links.md).

1. **Draining cascaded.** A node with more shards had a fuller link, so its log writes were late and it was drained. Its shards filled the next node's link. Four to eight of the thirty stood idle for most of both runs.
2. **Steal counted while a node was idle.** Three nodes were drained before there was any load.
3. **The warm-up stalled its own node.** Touching the heap held the kernel's lock on the address space, the store's threads stood still, and eleven nodes gave way.
4. **A successor threw its replay away** at each new snapshot. Loading then took 10 to 20 s through a full link, which made the longest gaps.
5. **One narrow store of twenty made nodes give way,** 101 times in 45 s. It passed a peer's trial and failed the node's own by chance. That is why every node's p99 was 25 s.

A burst's raw pages also cost bytes, which is the wrong trade on a full link. We did not measure that share.

The rig, its patch to the bench and its judge are in f24b64f05.

## The second question

The five changes were made against the simulator, which has no tunnel. One machine cannot fill thirty links.

**Do they stop the cascades on the same machines, and what is the tail when the links have room?** That takes the same cluster for two runs: the kill and the freeze at the full load, and the roll and the narrow store at half of it.

## The second answer

**The cascades are gone, and the longest gap fell from 57 s to 10. At the full load the targets are still missed by two or three times. At half of it, calm bursts and a rolling restart meet them.**

The build was dc105a152, on other machines of the same sizes. The runs took 124 core-hours. They hold an hour of everyone's changes, so no gain can be given to one of them.

| load | burst | p50 | p99 | the median node's p99 | hot table | withheld |
| --- | --- | --- | --- | --- | --- | --- |
| full | first | 1.38 | 4.52 | 2.20 | 5.7 | 0.11, 1.4 |
| full | second | 1.73 | 5.44 | 2.91 | 9.4 | 0.16, 1.3 |
| full | one frozen | 1.57 | 6.23 | 3.20 | 8.8 | 0.15, 1.6 |
| full | two killed | 1.76 | 6.54 | 2.78 | 8.5 | 0.14, 1.8 |
| half | four during a rolling restart | 0.71 to 0.80 | 1.91; 1.92; 1.50; 1.82 | 0.9 to 1.5 | 1.9 to 2.4 | 0.11, 1.0 |
| half | a slow node and a narrow store | 0.76 | 21.98 | 21.96 | 1.8 | 0.11, 0.7 |

Only two nodes died, since the hot table's owner was one of the two that the rig always kills, and the other had been drained. So this kill was milder than the first.

| load | append p50; p99 | the median second's p99 | longest gap | nodes drained at once | shards at the end | a node's cores between bursts |
| --- | --- | --- | --- | --- | --- | --- |
| full | 0.25; 1.8 | 0.69 | 9.8 | up to 3 | 120 | 1.21 |
| half | 0.23; 0.44 | 0.36 | 7.4 | up to 4 | 120 | 0.86 |

At half the load, no second of the roll had an append p99 over 0.8 s, except the first of a burst, at up to 1.1 s. The slow node then cost five seconds with a p99 of up to 5.4 s.
The runs read back 6,000 and 3,000 tables, and found nothing wrong. The hot table was again not among them.

## What is left

1. **A narrow store holds up its share of every node's checkpoints.** It had 43 Mbit/s, about a fifth of its use. Nothing cascaded, and appends went on, but a twentieth of the tables have their files there, so they set the p99. A pass would have to send its data file to another bucket.
2. **Two or three nodes still make the tail,** with little withheld. Their machines used nearly five cores, so their tunnels were probably full. The placer counts rows and appends, and cannot see a full link.
3. **A node takes a minute to roll:** 8 to 10 s to stop, and 53 to 56 s to be ready, here without its cache. Thirty would take half an hour.
4. **Bytes.** A node sends the store over twice what it takes from jobs. On these machines that is the limit, and CPU is not.
5. The next run must train the caches with an unpatched bench, read the hot table, and try twenty nodes.
