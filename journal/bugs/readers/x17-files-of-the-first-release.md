# X17: PyIceberg still missed rows in the files of 0.1.0

**Found by** a model-run reading of the manual against the code. The format 2 release had mended only "files and schemas written from now on".

**How it showed.** Five tables were written by 0.1.0, and read after the upgrade. Maintenance had put two right: negative decimals, and a file of only NaNs.
In the others PyIceberg gave no row, and no error, for `n < 0` under `truncate(10, n)`, for `d = -1.28` under `bucket(16, d)`, and for `s.a is null` on a required field of a
null struct. Eighteen more commits changed nothing.

**Cause.** Compaction keeps a file's partition, and a table kept the Iceberg schemas that it had. Nothing looked for these three.

**Fix.** A file whose name has no schema id is listed [without a partition](../../decisions/readers/stock-readers.md) if its own is one that a disputed value falls in. Its rows are not read to find out.
The first version after an inherited one lists every schema as readers should see it. And a required field in an optional struct now counts among the reasons to write older files again.

**Tests.** The four cases of `FirstReleaseTest` failed before the fix. On the real upgrade all five tables now give their row.

**Cost.** The two releases' files cannot be told apart once compacted, so the format 2 release's get the same treatment. Older files in a few buckets of a decimal, one for each byte of its
width at most, are pruned only by bounds. A table with such a struct is rewritten once, and one under `truncate` has its manifests rewritten once. Until maintenance has reached a table, and
in its older snapshots, the rows are still missed.
