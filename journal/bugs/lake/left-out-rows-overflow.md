# A snapshot's count of left-out rows overflowed

**Found by** an independent model-run reading of the code, as a lead. It was not shown on real nodes.

**Cause.** A shard's snapshot replaces the batches that are about to be packed with their count of rows, which was summed in an `int`.
Rows of nulls take a bit each, so a generation can hold over 2^31 of them in its log. The count is used only by `accept-loss`, which would
have left the generation with a wrong number of rows, so that no merge of it could commit.

**Fix.** The sum is a `long`, and is stored as several entries where one cannot hold it. The format is the same.

**Test.** `GenerationTest`, which counted 505,032,704 rows of 4,800,000,000 without the fix.

**Cost.** None.
