# Small files piled up in a table of many wide partitions

An independent model-run test wrote 60 rows a commit into 1,000 partitions of 100 columns. The number of files grew in step with the table's age.

**Cause.** It was not the pacing. The working manifest is full at 4 MiB, which is about 900 such files. Its oldest files were then *settled*, small
or not, and no round reads a settled manifest. That suits partitions by time, which end. With more live partitions than the manifest holds, nearly every file was settled with a row or two.

**Options.** Only the last was built. The others were judged by arithmetic.

| option | why not |
| --- | --- |
| Never settle a small file | Each round writes every small file's entry: 18 MB for this table, and without bound for an hourly one |
| Disjoint ranges, with the fullest one flushed from the working manifest | At 10,000 partitions a round moves 18 entries for 8 MB of manifests |
| Sorted runs that are merged step by step | A merge needs a cursor, which relisting and deletes would have to keep true |
| Shelves by a hash of the partition | Ended periods are mixed with live ones, so they are written again and no reader can skip their manifests |
| **Shelves by a prefix of the partition's values, time first** | Chosen. A shelf's name is all the state there is |

**Measured,** on that load without a node. The test's bound is the sum of each partition's logarithm, plus one round's files.

| commits | files | bound | shelves | rewrites of the average row |
| --- | --- | --- | --- | --- |
| 120 | 2,758 | 4,338 | 3 | 1.4 |
| 240 | 3,958 | 5,306 | 6 | 1.8 |
| 360 | 2,329 | 5,899 | 4 | 2.6 |
| 680 | 5,200 | 6,900 | 7 | 2.5 |
| 720 | 4,296 | 6,926 | 6 | 2.7 |

The count swings by a factor of two, as the shelves fill and fold like the digits of a counter.

**Left.** Small files that an earlier release has settled stay as they are. The test has that as an expected failure.

**Test.** `ManyPartitionsTest`. The real load takes a minute, so it fills its manifests with long partition values.
