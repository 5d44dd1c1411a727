# N291: a writer from before a change of columns kept PyIceberg and Polars out

**Found by** an independent model-run test of the fixes to base tables.

**How it showed.** A table of two columns gained a struct of 40 fields while its writer carried on. With a dozen jobs checkpointing, or with `rewrite-wait=0s`, every receipt was withheld.

**Cause.** A merge padded rows only to twice their width and some 15 columns more. Past that, each checkpoint published narrow files, which K114's fix withholds. Checkpoints wait only once for a rewrite, so none saw a clean version.

**Fix, in part.** A merge of up to 65,536 such rows pads some 200 columns. Frequent checkpoints make small merges, so that covers the likeliest case.

**Not tried.** Padding every merge encodes each null in each partition, which has no bound for a backlog and thousands of columns. Having every checkpoint wait would slow them all through a large table's rewrite.

**Test.** `OutdatedFilesTest.aSmallMergeOfAMuchNarrowerWriterLeavesTheTableReadable` failed before.

**Left.** Larger merges and wider changes: `soDoesALargeOne` and `andOneThatLacksHundredsOfColumns` are expected to fail. Reopening the writer ends it. A whole fix has merges add null columns without encoding them, as maintenance does.

**Cost.** Such a small merge decodes its rows and encodes up to 13 million nulls, and each of its files has up to 16 KB more of footer. It was not timed.
