# The fix for N31 swells the manifests of very wide tables of decimals

**Found by** an independent model-run test of the fixes for stock readers, against the released build.

**How it showed.** After an upgrade, the manifests of a table with 900 decimal columns and 8,000 files grew from 14 MB to about 280 MB. With 2,500 columns and 3,600 files, a node with a heap of
1 GiB ran out of memory. It was not shown at the default heap.

**Cause.** Polars reads an absent decimal bound as zero, so each decimal past the 100th field now gets its type's bounds, about 35 bytes a file. Maintenance writes old manifests again, and chooses
how many by their old length.

**Why the fix stays.** Without it Polars silently gives too few rows for ordinary filters, which is worse.

**Fix.** A manifest is charged the length that it will have. One that is stale or would grow by over 4 MiB is listed again by itself, in parts of
4 MiB that are each stored before the next is made. That also covers decimals that are added later. Settled manifests are written in parts too, and a merge
of such a table makes fewer files, since its manifest is held whole.

**Rejected.** Skipping narrow decimals: a typed literal would then miss positive values too, and 38 digits would swell as before. Compressing
manifests: the last release refuses them, so a rolling restart would fail.

**Test.** `WidenedBoundsTest.boundsForManyDecimalsGoIntoManifestsOfOrdinarySize`. The case of 2,500 columns and 3,600 files, written by the last
release, was upgraded on a heap of 1 GiB in under 25 s.

**Cost.** The size stays: 348 MB of manifests there, from 5 MB, beside 1 GB of data files. Readers plan such a table more slowly.
