# N161: a delete in a null partition of 0.1 failed as `internal`

**Found by** an independent model-run test of tables.

**How it showed.** Between an upgrade and the table's first round, a delete that had to split such a file threw `ArrayIndexOutOfBoundsException`.

**Cause.** The two new files belong to the spec without fields, and `Sifter` listed them under the old file's spec.

**Fix.** While a table has stale manifests, a removal's round only lists those again. That also keeps a split from giving a wrapped partition's rows a new name, after which nothing would have set them apart.

**Test.** `NullPartitionsTest.aDeleteThatComesBeforeThatCanSplitTheirFiles` failed before.

**Cost.** Such a delete first does a round that was due anyway.
