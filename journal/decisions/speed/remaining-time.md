Superseded by [measuring a real deployment](deployed-bench.md).

# Where the remaining time goes

*Why did that release miss some targets?*

This is the account of each target that [the first release](first-release.md) missed. The step times
come from node logs and profiles of several runs, and are rounded.

## The floor of a burst

A checkpoint needs four objects: the data file, a manifest, a manifest list and the metadata file. Iceberg v2 has no way to
put two in one object, and a receipt must be readable with every node down, so [none can wait](../table/fewer-puts.md). The bucket takes 3,500 at
once and 3,500 a second after that. With log writes and hedges, 2,000 checkpoints therefore need about 1.45 s, plus a seal
before and a commit after. `quiet-burst` is at 1.7 s and is throttled hundreds of times, so it is at that floor, as `full` was
at 5169163. The run of `full` that gave 2.2 s was never throttled, and [was short of CPU](../shard/standing-back.md#whole-runs) by its host's count.

## Two seconds while a node dies

The aim of 2 s is met in [the last four runs](../shard/standing-back.md#whole-runs) of `full-kill` that ended, by 0.1 to 0.3 s. The dead node's third of
the tables waits for a chain. Their seals are answered at about 1.4 s, and the rest is passes, uploads and the commit. The steps
were timed in a run that gave 2.1 s:

| step | ms |
| --- | --- |
| the kill comes, 0.2 s into the burst plus the bench's look-up of the owner | 300 |
| the killed process closes its port; its heirs read the log meanwhile | 150 to 400 |
| the rest of the log, the claim and a listing, on saturated cores | 200 to 600 |
| clients find the new owner, and the seal is logged | 100 to 200 |
| 667 passes, uploads and the commit | 750 |

The [standby](../log/cold-takeover.md) took out the snapshot and most reads of packs. What is left is CPU: two nodes do 2,000 checkpoints,
all the ingest and 6,000 jobs' rerouting, and the compiler takes about one core of their eight. Not tried: starting passes
before the listing that confirms the claim, and leaving the last seconds' rows uncompressed in a burst.

After a pause the same chain starts at the failure timeout, by when the log has been read.

## The hot table's second

Its checkpoint is a seal at the home, a seal at the three other tablets, an upload and a commit for each, an offer, and
then a version. That is about eight trips to the store, each about 100 ms in a burst.
[Going first in both queues](../shard/queue-order.md) did not shorten the chain. Traces showed two or three versions in a row, so the home now
holds a version for up to 250 ms while a watched ticket needs more, and a seal goes ahead of waiting appends. I expected
300 ms from the two. `full` gave 1,220 after and 1,231 before, one run each, so no gain is shown. The first seal alone takes
about 340 ms, while 2,000 clients connect. Sealing all tablets at once would take out one trip, but a new client does not know
how many there are.

## Appends at 250 ms

A batch waits up to 100 ms to be gathered, or for the PUT ahead of it, and then for its own, whose p99 is 150 ms before
hedging. A job's request is answered when its slowest shard is. That gives 250 ms with no other load (`quiet-burst`), and
young collections of 40 to 70 ms every six seconds add the rest. [Gathering for less, or fewer shards](../log/shards-per-node.md),
moved p99 by 20 ms at most. Hedging sooner [cannot help](../store/hedging-and-throttling.md), since a slow write has usually been
stored already, and [other collectors](burst-overheads.md) cost more than they gave.

## Five dollars

Background merges are 200 PUTs a second, or $3.60 an hour, and log writes are $2.20. Six shards gathering for 50 ms gave
$5.40. Below that, only a longer merge age helps, which is a longer backlog.

## An idle checkpoint in 150 ms

Runs fall on both sides of this, from 135 to 152. It is the slowest of four parallel PUTs (about 75 ms) and one log write
(45 ms), after a new client's look-up of routes. I had blamed cold code too, but [a warm-up](cold-jvm.md) changed nothing.

## Three times the rows

Each 100,000 rows a second costs about half a core. The largest part of that is
Zstandard, which compresses each row for the log, for a pack and for the base table, and decompresses it for
the merge. Copying pages in background merges too would save two of those, at the price of
[larger files](../shard/rows-to-columns.md) for every table. It was not tried.
