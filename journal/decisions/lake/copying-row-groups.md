# Compaction copies large row groups

A busy table is merged by size, into files of about 6 MB. Joining those decoded every row and encoded it again into nearly the same pages. Commit 6928d7d3 had copied them instead,
but [measured that](../speed/cost-of-a-row.md) only among other changes. This is its port, measured alone.

`LakeBenchmark compaction` joins ten merges of ten columns on one thread. Each figure is the best of three in thread CPU, from two runs on a shared machine:

| rows in a merge | the round, before | after | bytes, before | after | a scan, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 2,850 | 107, 134 ms | 139, 102 ms | 2,268,081 | the same | 17, 17 ms | 15, 13 ms |
| 40,000 | 535, 596 ms | 535, 515 ms | 30,805,230 | the same | 105, 110 ms | 110, 102 ms |
| 70,000 | 849, 1,043 ms | 60, 54 ms | 53,924,461 | 54,132,807 | 192, 186 ms | 190, 230 ms |

So a hot table's rounds take a sixteenth of the CPU, for 0.4% more bytes. The first two sizes are below the threshold and only show the noise: the main job's small tables gain nothing.
A lower threshold was not tried, since small row groups are what compaction is there to remove. No cluster was measured.

A group of 4 MiB or 65,536 rows is copied if it has exactly the output's columns, and its footer bounds them all, since the new file's bounds come from there. A NaN or a column of zeros therefore means encoding.
Two conditions are new since that commit. The file must have been read whole, so that its checksum was checked. And it must not be from before 7fb5a260, as those
[footers mislead Spark](../../bugs/readers/n29-spark-negative-zero.md). [Raw pages](../speed/the-copying-pass.md) are not copied either.
