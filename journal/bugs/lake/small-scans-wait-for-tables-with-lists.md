# A scan of 300 rows waited 18 s behind other readers, if its table had a list

**Found by** an independent model-run test of the fix for [N41](n41-scans-of-sparse-rows.md). No release had it.

**How it showed.** On a heap of 1 GiB, twelve readers each took 150,000 unmerged rows at about 8 MB/s. A scan of 300 unmerged rows of another table
took 18 s, and so did each reader. With the last release they took 0.03 s and 5 s. Both tables had a `list<string>`.

**Cause.** The charge for unmerged rows assumed a list element for every bit. So some 20 KB counted as a large scan, and 1 MB as 152 MiB.

**Fix.** The slots are counted, in logged batches and in packed blocks, without decoding them. A scan is charged for its heaviest run.

**Test.** `UnmergedWeightTest.aFewShortListsWeighLittle` failed with the old guess put back. The script then gave 0.03 s and 5 s.

**Cost.** One more walk over the lengths and nulls of the unmerged rows, for tables with lists or maps. It was not measured.
