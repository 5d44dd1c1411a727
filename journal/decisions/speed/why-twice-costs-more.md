# What makes cost grow faster than load, and what is left of an append's

*Why does twice the load cost more than twice as much, and where can an append still get cheaper?*

## The problem

`dense` took 2.4 to 2.6 cores between bursts and `twice` 5.4, though a part of the first is fixed. The targets are 1.8 and 3.6. `small-batches` reached 414,000 rows a second, against 900,000.

The profiles here are from four cores of a crowded Zen 4 host, whose speed changed by half from run to run. So they give shares and counts, and not times.

## Five causes

| cause | evidence | now |
| --- | --- | --- |
| The collector marked more, and shrank its young generation | [its own entry](slabs-used-again.md) | fixed |
| A node that was behind ranked its writers for every append | seven hash look-ups an append, and a walk of all tables each tick. That was 13% of the loop in `small-batches`, and 10% in an overloaded half of `dense` | one look-up, and the walk only when a flood would be held back. In `small-batches` it is about 7% |
| After a stall most appends are repeats, and each searched 8,192 recent batches through a callback | a twelfth of applying, in that overloaded run | a plain loop. Not timed alone |
| The cache's threads took ten times as much in `twice` | below | the machine's, and left |
| A full node starves its optimizing compiler | below | left |

**The cache.** Most of its threads' time is the kernel zeroing new pages of the page cache. Writing files of 512 MB one after another took 0.24 to 0.28 s of CPU a GB, and then suddenly 2.6. Overwriting took 0.16, and writing after a delete 0.23.
So a page that this virtual machine has never touched costs ten times as much, presumably because the host must first back it. `twice` writes about 130 MB a second to caches, which at that price is 0.33 cores. The run below had 0.35, but was not profiled.
A node that has run for some minutes has filled its page cache, and uses old pages. Dropping mirrored packs from the page cache would halve the growth, but a takeover would then read them from disk.

**The compiler** runs at nice 15, so that it leaves a burst its cores. With the node full on two cores, 15% of the loop's and sockets' samples were still in unoptimized code half a minute into the load.
When other programs took those cores too, it was 55 to 70%. An unprivileged process cannot raise a thread's priority again, and [a lower one is unsafe](idle-compiler.md). What is left is a warm-up that covers more.

`one-node` had seemed not to end. It lasts 650 s, and had been given 500.

## Fewer objects

An append was copied three times on its socket's thread, read as its `AppendKind` seven times, and passed two futures that had already ended. With the node's limits on inlining, the compiler removed none of those.
A one-row append now allocates 22% less, about 2.8 kB where it took 3.5. Of that 0.7 are copies of the row. The shard of a position is found in an array, and a stream remembers both strings that name it. These were not timed apart.

## A flush as one unit, against the profile

| share of a node's CPU, in % | `small-batches` | a third of `dense` |
| --- | --- | --- |
| the queue to the loop and the queue back, which one entry for a flush would shorten | about 3 | about 1 |
| checking rows, and their digests | 10 | 3 |
| admitting and answering, on the loop | 22 | 3 |
| applying, at the owner and the standby | 4 | 4 |
| the kernel and TLS, on the sockets' threads | 5 | 11 |

Each batch must still be checked, admitted and applied alone, since it is for another tablet. A flush is already one read and about one write. So [the earlier verdict](a-lean-relay.md) stands, and no new frame was built.

## A relay holds its batches

What did lack a unit was the relay's write in a large cluster. Among thirty nodes each of a relay's connections gets two or three batches a poll, and wrote after nearly every poll. Those batches then waited at their owner for the beat.
A connection with 16 calls under way now holds streams' batches until 45 ms before the beat, or until it has 32 KiB. Any other frame takes them along. The last three polls are as they were, so no more work falls just before a write.

`WireBenchmark flushes` gives each of its connections that rate. The two builds ran side by side, on two cores each.

| | 620 jobs: before | after | 900 jobs: before | after |
| --- | --- | --- | --- | --- |
| a relay's writes a second, for each connection | 61 | **34** | 59 | **37** |
| packets that come back | 68 | 60 | 64 | 58 |
| append p50, ms, median of five rounds | 161 | 155 | 160 | 156 |
| sockets' µs for a flush | 367 | 313 | 266 | 257 |

With the cores exchanged, 620 jobs gave 335 µs before and 352 after, so the gain in CPU is within the noise. On three nodes at the main load every poll brings over 32 KiB, and nothing changes.
If the nodes' clocks are tens of milliseconds apart, the hold misses the owner's beat, and adds about 27 ms on average, by arithmetic.

## The sum

`small-batches --rate 1.5` with the node on two cores, alternately. The host grew quieter from each run to the next, which favours the new build, so only the collector's columns are firm. Other changes landed between the two builds.

| | rows a second | the collector, cores | its pauses from second 30 |
| --- | --- | --- | --- |
| before | 94,000; 161,000 | 0.22; 0.18 | 44; 35 |
| after | 145,000; 192,000 | 0.09; 0.07 | 14; 16 |

`twice --deployed` ran once at full size on a quiet machine, at d9d599c4e. The earlier runs were on other machines, and checkpoints got cheaper in between.

| | earlier | now | target |
| --- | --- | --- | --- |
| cores between bursts | 5.4 and 5.46 | 4.59 | 3.6 |
| checkpoint p99, ms | 2,783 and 3,541 | 2,682 | 2,000 |
| append p99, ms | 634 and 1,218 | 525 | 500 |

All three targets are missed. Of the 4.59 cores, socket loops take 1.57, workers 0.93, the cache 0.35 and the collector 0.07. The median append took 224 ms.
`dense` took 2.23 cores just before these changes, so the cost now grows about as the load does. It has had no quiet run since without zones, and nor have `small-batches` on four cores and `one-node`.

## What is left

No method is 3% of a node. These are the largest steps that remain, in cores at the main load, by estimate.

| idea | gain | why not now |
| --- | --- | --- |
| A job settles on the node that owns most of its tables, and not on any that owns one. With five tables on three nodes, 46% of appends would be relayed, and not 62 to 67% | 0.07 to 0.09 | both clients and their scenarios. Jobs move over minutes, so `dense` would not show it |
| Fewer logs, or fewer read-backs. A small request to the store costs about 250 µs, spread over signing, parsing, TLS, the kernel and waking | up to 0.15 | the reads guard against a bucket that is wound back |
| Acknowledgements wait 250 ms for the rest of their flush, and not 200 | 0.03 to 0.05 | a third of the appends would wait longer |
| Reviews, the stop watcher, written positions and warm connections | 0.01 to 0.03 each | |
| A stream's neighbouring batches pass the loop as one | a quarter of `small-batches` | few real writers keep thirty one-row batches of one stream in flight |

In `twice` the workers take four times what they do in `dense`, and we have not found how much of that is merges and how much is packing early for lack of memory. Packs were profiled and left. Zstandard is two fifths of them, dictionaries a sixth, and the first touch of each batch most of the rest.
