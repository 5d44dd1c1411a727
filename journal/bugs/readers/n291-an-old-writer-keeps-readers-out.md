# N291: a writer from before a change of columns kept PyIceberg and Polars out

**Found by** an independent model-run test of the fixes to base tables.

**How it showed.** A table of two columns gained a struct of 40 fields while its writer carried on. With a dozen jobs checkpointing, or with `rewrite-wait=0s`, every receipt was withheld.

**Cause.** A merge padded rows only to twice their width and some 15 columns more. Past that, each checkpoint published narrow files, which K114's fix withholds. Checkpoints wait only once for a rewrite, so none saw a clean version.

**Fix, in part.** Every merge pads some 200 columns. At first only merges of up to 65,536 rows did, which left a busy writer's table shut and saved nothing: maintenance then wrote those rows again.

**Tests.** `OutdatedFilesTest.aSmallMergeOfAMuchNarrowerWriterLeavesTheTableReadable` and `soDoesALargeOne` failed before.

**Left.** Wider changes: `andOneThatLacksHundredsOfColumns` is expected to fail. Padding thousands of columns in each partition's file has no bound. Reopening the writer ends it.

**Cost.** Such a merge decodes its rows and encodes the nulls, and each of its files has up to 16 KB more of footer. It was not timed.
