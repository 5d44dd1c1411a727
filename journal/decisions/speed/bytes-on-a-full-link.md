# The log is compressed while the link is full

*Where do a node's bytes to and from the store go, and which can be cut without costing CPU where the link has room?*

## The problem

On [thirty machines](../control/thirty-nodes-after-the-cheaper-paths.md) the links were full and the cores were not. A node took 22 MB/s from jobs, sent the store 66, and read 36 from it.

## The account

A scratch build counted each attempt's bytes. Three nodes took 70,000 rows a second of `ten-times`'s kind, into 2,000 tables. These are 30 steady seconds, with no limit on the link.

| | MB sent | MB read | bytes a row |
| --- | --- | --- | --- |
| the log, and the standby's reading of it | 434 | 438 | 415 |
| packs, and the standby's copies | 206 | 188 | 188 |
| data files | 13, and about as much as packs once all tables merge | | up to 98 |
| second copies: of log writes; of the rest | 21; 7 | 4 | 15 |
| snapshots and metadata | under 1 | | |

At 133,000 rows a second that makes about 55 MB/s out and 40 in, which is near what those nodes did. **The log is two thirds of it.** Raw pages concern only a burst's logged rows, a tenth of its bytes by arithmetic, and were not measured.

## Options

| option | verdict |
| --- | --- |
| **Compress the log** | Built. It cuts both directions, and needs no new format |
| Standbys read no log, or copy no packs, on a full link | A takeover would fetch it all through the same link. That made the longest gaps of the first run |
| Compress what relays pass on | A change to the protocol, for about as much CPU again. Not tried |
| Copy no log writes on a full link | 5% of the log, and stalls would last their 1 to 3 s |

Thirty real log objects, through the `zstd` command on a busy core:

| level | ratio | MB/s to compress; to read |
| --- | --- | --- |
| −20 | 1.28 | 641; 2,189 |
| −1 | 1.75 | 288; 1,102 |
| **1** | **2.02** | 225; 863 |
| 3 | 2.13 | 132; 700 |

Level 1 would cost a fully loaded node about 0.15 cores, an eighth of its steady use. So [it is not the default](uncompressed-log.md), and the link decides.

## When the link counts as full

`SendBacklog` already told passes when to leave no page raw. It had two gaps.

- **It counted for each host.** Eight uploads had to wait for one of twenty stores, though they share the node's link. It now counts for all together.
- **It saw only bursts.** A node has four log writes under way, and never eight. It now also looks at each log write after 20 ms, or 20 ms for each MiB. If a quarter of the last hundred or so were still in their sockets, the link is full for a minute.
  Without that minute, the smaller writes would turn the signal off.

How long the store takes to answer is no signal: busy cores and a slow store lengthen it too, and compressing would then only hurt.

The simulator had judged a full link by the wire to clients and peers. A test for this change showed that, and it now looks at the wire to the store.

## Measured

The same three nodes, with all traffic of jobs, nodes and store through one kernel queue (`tc tbf`, in a network namespace). The limit of 560 Mbit/s is about what the old build needs between bursts. Single runs, on four cores that were shared with the load.

| link | build | MB of log, sent and read | append p50; p99, ms | p99 of two late bursts, s | nodes' cores |
| --- | --- | --- | --- | --- | --- |
| 560 Mbit/s | before | 871 | 476; 3,314 | 6.3; 4.6 | 1.44 |
| 560 Mbit/s | **after** | 443 | 188; 503 | 1.3; 1.7 | 1.45 |
| no limit | before | 872 | 164; 380 | 0.8; 0.7 | 1.33 |
| no limit | **after** | 872 | 165; 340 | 0.9; 0.8 | 1.43 |

With no limit, none of the 2,350 objects of the node that I looked at was compressed, though the cores were crowded. With the limit, all were from a few seconds after it began.
The new build also had [the rule on second copies](../store/a-narrow-store.md), but copies of files were under 20 MB in both. Counting all hosts together was not measured alone, since this cluster had two.
The 0.1 of a core between the two runs with no limit is unexplained. The new build compressed nothing there, and tests shared the cores unevenly. These runs had packets of 9,000 bytes.

With large packets, a delayed acknowledgement had looked like a backlog, which was mended meanwhile. So I ran the final code twice more, beside busy compilers and tests. With no limit and packets of 64 kB, none of 7,042 log objects was compressed.
With the limit and packets of 60 kB, 5,538 of 6,789 were, the late bursts had p99s of 1.4 s, and the nodes used 1.71 cores.

## What is left

- **None of this has run on thirty machines.** There it should take 27 MB/s off about 175. `tidewater_log_objects_on_full_link_total` shows whether the signal fires.
- Their tunnels may be short of packets rather than bytes. Only a fifth of a node's packets were the store's.
- A store that is over 20 ms away looks like a full link, which costs that 0.15 of a core.
