# The fix for N31 swells the manifests of very wide tables of decimals

**Found by** an independent model-run test of the fixes for stock readers, against the released build. **It is open.**

**How it showed.** After an upgrade, the manifests of a table with 900 decimal columns and 8,000 files grew from 14 MB to about 280 MB. With 2,500 columns and 3,600 files, a node with a heap of
1 GiB ran out of memory. It was not shown at the default heap.

**Cause.** Polars reads an absent decimal bound as zero, so each decimal past the 100th field now gets its type's bounds, about 35 bytes a file. Maintenance writes old manifests again, and chooses
how many by their old length.

**Why the fix stays.** Without it Polars silently gives too few rows for ordinary filters, which is worse.

**To try.** Charge a manifest by the length that it will have, in `Policy.manifestsToFold` and `filesToSettle`. One settled manifest can still swell alone, so it must also be written in parts. There is no test yet.
