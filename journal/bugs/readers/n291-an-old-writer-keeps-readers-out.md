# N291: a writer from before a change of columns kept PyIceberg and Polars out

**Found by** an independent model-run test of the fixes to base tables.

**How it showed.** A table of two columns gained a struct of 40 fields while its writer carried on. With a dozen jobs checkpointing, or with `rewrite-wait=0s`, every receipt was withheld.

**Cause.** A merge padded rows only to twice their width and some 15 columns more. Past that, each checkpoint published narrow files, which K114's fix withholds. Checkpoints wait only once for a rewrite, so none saw a clean version.

**Fix, in part.** Every merge pads some 200 columns. At first only merges of up to 65,536 rows did, which left a busy writer's table shut and saved nothing: maintenance then wrote those rows again.

**Tests.** `OutdatedFilesTest.aSmallMergeOfAMuchNarrowerWriterLeavesTheTableReadable` and `soDoesALargeOne` failed before.

**Left.** Wider changes: `andOneThatLacksHundredsOfColumns` is expected to fail. Padding thousands of columns in each partition's file has no bound. Reopening the writer ends it.

**Cost.** Such a merge decodes its rows and encodes the nulls, and each of its files has up to 16 KB more of footer. It was not timed.

**Tried: no limit.** A merge of 100,000 rows of two columns into ten partitions was timed once, on a crowded machine. It wrote 0.1 MB in about a second when left narrow.
Padded with 1,000 fields it wrote 3 MB in 4 s, and with 5,000 it wrote 61 MB in 33 s, since footers grow with the square of the width ([N12](../lake/n12-unreadable-footer.md)).
One such writer would outrun its merges and take the workers from other tables. That is worse than a refusal of two readers, so the limit stays.
