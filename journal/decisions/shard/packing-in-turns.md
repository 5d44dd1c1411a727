# Shards pack in turns

*Why did twice the load cost 2.4 times as much, and why was one node so much busier than the others?*

## The problem

`dense` took 2.8 cores between bursts, and `twice` took 6.6, on the same quiet machine. An earlier run had shown one node at 3.8 cores while the others were under 2.

My first guess was the placer. At twice the load a node is at 72% of its rated capacity, and the mean over 30 s passes one half at second 36, which was just when appends had begun to falter.
The per-node figures refuted it. Over a whole run the three nodes were even, and each swung between 1.3 and 3.5 cores with a period of about 30 s:

| second | cores of the three nodes |
| --- | --- |
| 45 | 3.35, 2.49, 1.52 |
| 51 | 1.29, 2.65, 3.78 |
| 57 | 2.43, 3.17, 1.34 |

So the busy node was whichever was packing. Two things follow from the code and from arithmetic.

1. A node takes about 50 MB of rows a second. Its four shards pack every 30 s, at random phases, so their rows sooner or later pass half of `row-memory`, which is 1 GiB.
   Every shard then packs at once, and sets its next round for 30 s later. From then on they pack together.
2. The node holds as many rows again as a standby. The collector's log showed 3.6 GB alive in a heap of 6, and marking starts at 60%. Near that threshold every large array starts another marking.

## The change

Once a node's logged rows pass a quarter of `row-memory`, the shard that has the most packs them, and the others do not. That needs no timer and no state. Shards that fill at equal rates fall into evenly spaced turns by themselves.
Past half, all shards pack at once as before, which a flood needs.

The reference load is hardly touched: with even turns it holds 470 MB at most. At twice the load a shard packs about every 16 s, so the cost of a round for each table is paid twice as often.

| simulated, at a load that fills the memory in about one interval | mean share of `row-memory` held | most |
| --- | --- | --- |
| before | 33% | 48% |
| after | 19% | 24% |

At full size, `twice --deployed` was run once before and once after. **Other changes came between the two,** to the log, the passes and the store's client, so this does not show the turns alone.

| | cores between bursts | against `dense` | checkpoint p99, s | append p99, s | the nodes' CPU |
| --- | --- | --- | --- | --- | --- |
| before, on a quiet machine | 6.6 | 2.4 times | 3.78 | 1.25 | each swings between 1.3 and 3.5 cores |
| after, with one core withheld | 5.4 | 2.2 times | 2.78 | 0.63 | even |

The aims of 3.6 cores, 2 s and 0.5 s are missed. The sockets' threads now take 1.74 cores, the workers 0.97 and the collector 0.21.
The cache's threads take 0.36, against 0.04. My guess is the first touch of a virtual machine's memory by the page cache.

## What the extra rounds cost

I feared that the workers' core was the price of packing twice as often. So I profiled one node with a tenth of `twice` for 30 s, once for each interval. The figures are milliseconds of CPU a second, on a crowded machine.

| `pack-interval` | building packs | snapshots | the whole node, in cores |
| --- | --- | --- | --- |
| 30 s | 99 | 4 | 0.54 |
| 15 s | 111 | 7 | 0.55 |

A pack's cost is nearly all in its bytes, and twice the rounds add an eighth. At twice the reference load, then, encoding rows into packs takes about one core, and the turns add about 0.15.
