# K124: a large log, or many connections, ended a small node

**Found by** reasoning, in [the account of a node's memory](../../decisions/server/one-tree-of-memory.md). **It is fixed in part.**

## Connections

**How it showed.** 6,000 connections that had each sent 60 KB of a URL ended a real node of 256 MiB. None needed a token.

**Cause.** Each holds up to 64 KiB outside every budget, and their default limit followed only from file descriptors.

**Fix.** The default limit is also one for each 256 KiB of heap. Past it the longest idle is closed, as before.

**Test.** `test_small_heaps.py` failed first.

**Cost.** A node of 1 GiB keeps 4,096 connections unless `connections` is set.

## Replays

**Cause.** A replay frees nothing before it ends, so the first went on whatever it held. A log from a larger node could fill the heap.

**Fix.** Any replay, a standby's or a hand-over's too, fails as `unavailable` once its rows pass halfway from `row-memory` to the heap. The node's log says why, and the shard is dealt to another node.

**Rejected.** Making the replay wait, as the former expected failure asked: it would keep its rows and the shard for ever. And a bound near `row-memory`, which would refuse logs that are read today.

**Test.** `SmallHeapTest` replaces that test, and fails without the fix. It is simulated: no real node was made to die of a replay.

**Cost.** If no node has room, the shard waits for a larger heap, and nodes read its log again and again meanwhile.

## Still open

A node that is nearly full can die of a replay below the bound. Counting what else it holds would refuse takeovers in a burst, which is when nodes die.
One oversized job of each kind still runs, since refusing a pass would leave acknowledged rows unmerged for good. A reply's copies are not counted, but replies get only a 24th of the heap for that reason.
`KnownMemoryTest` has the replay as an expected failure.
