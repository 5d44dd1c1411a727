Superseded by [the first release's figures](first-release.md).

# The baseline

*What did the first working version do?*

Commit 4d818e5 is the first at which `./tidewater demo` and `scripts/test` passed from a fresh clone,
the flight and airport files gave their known facts through kills and through PyIceberg, and the four workloads below
finished with nothing lost, doubled or unfinished. [The first release](first-release.md) was measured against it.

Three nodes of 4 cores, the `s3` profile, default settings, one run each on a shared AMD EPYC machine:

| workload | checkpoint p50, ms | p99 | append p50, ms | p99 | steady cores | steady $ an hour |
| --- | --- | --- | --- | --- | --- | --- |
| `small` | 547 | 1,458 | 134 | 494 | 3.1 | 2.12 |
| `hot-table` | 891 | 936 | 119 | 297 | 1.2 | 0.41 |
| `quiet-burst` | 2,400 | 4,280 | 130 | 270 | 2.8 | 2.16 |
| `short` | 1,569 | 2,564 | 145 | 429 | 5.5 | 6.03 |

The machine's host was busy. Two hours earlier, a few commits before the baseline, the same machine gave checkpoint p99s of
1,132, 694, 2,390 and 1,685 ms.

It was not a naive first version. Group commit, hedging, our own Parquet pages, one round of uploads and a pass that
starts while its seal is being written were in it, because earlier prototypes had already shown the need.

`short` flatters it: a table there has one minute of rows, not five. It also had faults that later checks found, which
[Bugs found](../testing/bugs-found.md) lists.
