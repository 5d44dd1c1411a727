# N149: sorting very large rows ran each owner out of memory

**Found by** an independent model-run test of tables.

**How it showed.** A table of 160 compressible rows of 24 MiB was given a sort order. Every node that took it died within seconds.

**Cause.** `RowSorter` counted its runs only as compressed bytes, and took each run's decoded head for 512 KiB. A head is at least one row, and a merge decodes all heads at once.

**Fix.** The sorter is also full once large rows have added 64 MiB to its heads.

**Test.** `SortingTest.aSorterIsFullOnceItHoldsAFewVeryLargeRows` failed before.

**Cost.** Such rows are sorted in short stretches, as any file is that outgrows the sorter. Readers skip less of them. No file's entry claims an order, so no answer depends on it.
