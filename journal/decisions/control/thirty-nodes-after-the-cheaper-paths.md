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
