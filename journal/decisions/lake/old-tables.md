# A burst on old tables

*What does a checkpoint cost once its table has a month of history?*

## The problem

Every burst that had been measured was on new tables. An old table's metadata file lists 2 to 25 snapshots, its manifest list up to 17 manifests, and every thirteenth commit makes a round of maintenance due.
The aim was a cost within 1.2 times that of a new table, in CPU, requests and cache.

## Making tables old

A workload's group can now have a `past`, and `workloads/aged.json` uses it. The bench makes it through the client, so the product has no part that knows of it.
One commit adds a row for each of 30 days, and 16 to 28 more add one row each. That gives the partitions, the working manifest, the segments of history and the stages between rounds that a month would.
It does not give large files, or history that is old enough to expire.

The first version made every commit at full speed. A node runs only one or two rounds at a time, about six a second, so rounds were still going a minute later, and the tables had twice the manifests of really old ones.
The bench now waits for maintenance before each table's last few commits.

Ageing also warms the nodes up. So a fair comparison has old and new tables in one run, or gives the same past to idle tables.

## What was costly

| found | change | gain, alone |
| --- | --- | --- |
| Iceberg's reader parses and converts two schemas for each manifest. That was 850 of the 1,225 µs of maintenance for each checkpoint, in a run in which every table fell due | `ManifestReader` uses the Avro reader that is cached by schema | a manifest of one file in a warm loop: 169 µs to 7. Scans and deletes read manifests the same way |
| A cached version took 5 to 11 kB, against 2.7 kB after a table's first commit | `PackedVersion` compresses those over 4 kB with zstd | 1.7 to 2.3 kB. It costs each commit of such a table about 120 µs in a node, and 35 in a warm loop |
| Each commit parsed and wrote every snapshot | [templates](commits-from-templates.md) | with the packing, 74 to 162 µs became 60 to 92 in a warm loop |

The audit keeps Iceberg's reader, as a second opinion. Every test that opens a table with Iceberg's library also compares the two readers on its manifests.
That showed one difference at once: Iceberg gives no offsets where a file has none, and the new reader gave an empty list.

For the cache, I weighed a binary form of my own, which would be quicker to unpack. But the largest part of an old version is the list of keys that a round replaced, and only a general compressor shrinks that.
Compressing only once the cache is filling would spare small clusters 120 µs, at the price of a second rule. It was not built.

## The result

One node, its store and its load shared four crowded cores. Five groups of 260 tables, new and old by turns, were each checkpointed once.
CPU and requests are for the 7 s from each burst, so they include the steady load, and leave out the compilers.

| group | new | old | new | old | new |
| --- | --- | --- | --- | --- | --- |
| the node's CPU, µs a checkpoint | 5,569 | 6,819 | 4,080 | 4,446 | 4,300 |
| of which commits | under 140 | 434 | under 95 | 211 | under 120 |
| of which maintenance | | 265 | | 192 | |
| PUTs | 1,631 | 1,684 | 1,543 | 1,665 | 1,589 |
| GETs | 1,402 | 1,741 | 1,350 | 1,734 | 1,401 |
| p99, ms | 671 | 724 | 571 | 477 | 484 |

The host slowed every thread in the first two. The second old group is the better guide.

| measure | old against new | within 1.2? |
| --- | --- | --- |
| CPU | 0.3 to 0.6 ms more, or 1.1 times at the lower figure | yes on these figures. The first pair alone is 1.22 |
| cache | 0.7 to 0.9 times | yes |
| PUTs | 0.35 more than a checkpoint's four, or 1.09 times | yes |
| all requests | 1.35 more GETs as well, so 1.4 times by count, and 1.1 times in dollars | by price only |

All the extra requests belong to rounds of maintenance, which follow the burst: each reads a dozen manifests and files that it then replaces. A checkpoint itself makes the same four PUTs.
`aged` has not been run at full size.
