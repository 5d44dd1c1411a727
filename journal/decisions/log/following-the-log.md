# The heir follows the log

*How is a takeover kept short?*

## The problem

A takeover replayed the log since the last snapshot, which was up to 8 s. [Packing every 30 s](../shard/encoding-once.md) would make that
up to 200 MB a shard, in the middle of a burst, on nodes that have just lost a third of their cores. And a snapshot held the rows
that were logged while its pack was built, so three times the rows made up to ten times the snapshot bytes.

## Snapshots without rows

The snapshot is taken as a round of packs *begins*, and stored when they are all in the log. Every row in it is then packed by
a later record, so it can leave them out, and a replay that goes on to the log's end reaches exactly the owner's state.

A replay that ends early must not serve such a state. We first meant to give the snapshot the position that completes it. One entry in
each generation that lacks rows is better: the ordinary `packed` and `merged` records remove it, so a replay checks the very
thing that matters, and `accept-loss` knows how many rows it gives up.

## Following against referring

| option | idea |
| --- | --- |
| refer | Keep snapshots frequent, and let them name the log objects that hold unpacked rows. The heir reads those when it needs them |
| follow | The heir applies each log object as the owner's pings tell of it |

Referring has to fetch what a cold replay fetches. A checkpoint needs its table's unpacked rows, and a few hundred tables have some in
every log object. It would save only the applying of records. So we measured a cold replay in its place, and did not build it.

Three nodes with a third of the main load between them, `--deployed`, and the hot table's owner killed 0.2 s into a burst of 300. All
of it ran on one overloaded 8-core VM, so compare the rows, and do not read them as waits. Two VMs; a range is over a run's shards.

| | from the start of a takeover to serving, s | checkpoint p99, s |
| --- | --- | --- |
| b4ac9bc, with its standby | 2.1 to 3.1; 2.2 | 7.3; 5.6 |
| no standby, packs every 8 s | 0.7 to 1.1 | 3.3 |
| no standby, packs every 30 s | 1.7 to 2.7; 0.9 to 1.4 | 4.1; 3.2 |
| following, packs every 30 s | 0.13 to 0.28; 0.23 to 0.54; 0.28 to 0.34 | 3.9; 3.8; 2.7 |

A cold replay grows with the interval, and at the main load it has three times these bytes. Following does not: the heir reads no
log object twice (`FollowingTest`). Here the checkpoints hardly show it, because the VM had no core to spare in any of them.

## What it costs

With `standby=false`, two nodes that share a third of the main load took 2.35 cores, against 2.77 with it, on VMs whose load
generators took 1.70 and 1.74. By stage, following is 90 thousandths of a core to parse and apply, about 35 to decompress, 95 in
the store's client (packs included), 30 to cache packs and 20 in the collector. That is an eighth of the node, and about three
times what the old standby cost. It is the largest price of the 30 s packs.

The heir also holds the rows, up to half of `row-memory`. Past that it lets a shard go until its next snapshot. It copies a pack
only once that is 3 s old, or it would download the whole of a backfill, whose packs are merged sooner.

## Why it is safe

R4 has a taker start over if there is a snapshot newer than the one that it began from, since its replay may have met a claim in a
trimmed hole. A follower would meet that at every snapshot. But nothing true can follow a false claim: the next object's epoch does not
fit. So a state whose last object is not a fence is true, and is as good as one that began at any snapshot below it.

## Other moves

A node that is not the heir replays up to 30 s. So an owner packs just before it hands a shard over or splits it, and a node that is
stopping waits up to 5 s for that. A cold start of the whole cluster does replay more than it did.
