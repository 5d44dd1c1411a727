# N40: scans of merged rows ran a node out of memory after many added columns

**Found by** two independent model-run tests, of limits and of tables.

**How it showed.** A checkpoint, 3,000 added columns and twelve scans ended the node. So did one scan, after 1,000 fields were
added inside a list.

**Cause.** A stored batch was sized and charged by the columns that its file has, and then given all the added ones at once.
`Projections.inSlices` was not used there, and it guessed at lists from averages.

**Fix.** `Projections.inSlices` now weighs a batch as it will be: slots times fields at every depth, with their names and values.
It cuts at 8 MiB, and weighs each part again, since rows may be uneven. Scans of files, scans of unmerged rows and maintenance
all pass it, and a scan of files is charged for a slice.

**Tests.** Two cases of `WideTablesTest`, which got oversized batches without the fix.
Both scripts that showed it now end right.

**Cost.** One row whose added fields alone would take over 128 MiB is refused as `limit_exceeded`. Very wide scans have smaller batches.
