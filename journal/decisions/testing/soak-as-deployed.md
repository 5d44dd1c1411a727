This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line.

# The soak as deployed

It follows [the earlier soaks](soak.md). The soak now runs with TLS, a strict store, eight buckets and day partitions. This is one run of 61 minutes at `1e926916`, with everything
on one 8-core virtual machine. It passed: 29 million rows and 20 faults, with none lost, doubled or wrong, and no node logged a warning.

| median of each quarter | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| resident memory, MB, the most in a minute | 1,438 | 1,437 | 1,432 | 1,439 |
| live heap, MB | 170 | 201 | 214 | 220 |
| unmerged MB | 28 | 28 | 28 | 28 |
| append p99, ms | 260 | 270 | 259 | 260 |
| checkpoint p99 in a burst, ms | 1,142 | 990 | 1,069 | 924 |
| objects, thousands | 84 | 230 | 371 | 512 |

![The deployed run, in which only the bucket grows](soak-deployed.png)

**Waits and resident memory are level.** The live heap swings between 195 and 227 MB from minute 17, so the rise of its medians may be noise, but a creep of half
a megabyte a minute is not ruled out. A heap dump at minute 20, which stopped the node for 2.6 s, found 76 MB in slabs, one for each shard that the node served or followed, 30 MB in
Parquet workspaces and 28 MB in the metadata cache. The numbers of manifests, shards, tablets and sessions stayed the same throughout.

**Objects did not level off.** Snapshots are now [kept for seven hours](../table/history-by-time.md), and the soak did not shorten that with its other clocks, so no snapshot
expired. We saw it only when the run had ended.

Two short runs then tested that cause, with 400 tables, the same kinds of faults, `history` 1 minute, `retention` 45 s and `merge-age` 5 s. Both passed.

| objects, thousands, at minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `1e926916` | 12 | 22 | 32 | 38 | 39 | 40 | 39 | 40 | 38 |
| `e76b53a8` | 11 | 22 | 32 | 38 | 38 | 39 | 40 | 39 | |

So objects level off once snapshots expire, though five level minutes cannot show a slow leak. The script [now sets](checking-the-promises-of-format-3.md#the-soak) `history` to 4 minutes. No hour has been run with that.
