# N44: `append` ran out of memory on a Parquet file whose large values lay together

**Found by.** An independent model-run test of the command line.

**How it showed.** 2,000 values of 400 kB at the end of a million rows ended the JVM at a heap of 1 GiB, with exit 3 and
its message on standard output.

**Cause.** The rows of a batch were fixed from the row group's average, which also left out the prefixes that values
share.

**Fix.** `MeasuredBatches` grows each batch in steps that stay within a page, sized from that page, until it holds 2
MiB. Sizing a whole group by its densest page was rejected, since every batch of the sparse part would then be a few
rows. The JVM's last message goes to standard error. The file is also read and no longer mapped, so one that is cut
short meanwhile fails by name.

**Test.** `UnevenParquetFileTest`, for flat and repeated columns in both page versions, and for a file that shrinks. All
five cases fail without the fix. The script that showed it now finds nothing wrong.

**Cost and limits.** A single page is still held whole. Nodes read their own files as before.
