# N72: A resumed scan of a wide table gave rows twice, with a clean end

Found by an independent model-run test of scans. With 6,000 columns and other scans waiting for memory, `skip=2990` of 3,000 rows
gave 397.

**Cause.** A row group is decoded from its first row, so its first batches come empty and end before the scan's start. The scan's
position followed them back. If it let go of its memory just then, it began again at that earlier position.

**Fix.** The position never goes back. It now lives in `FileCursor`, where a test can let go at any batch.

**Test.** `FileCursorTest` failed with the one line of the fix taken out. The script that showed the bug passes. There is no cost.
