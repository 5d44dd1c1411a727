# N39: the row counters counted repeats, and rows in no base table

**Found by** an independent model-run test of the operator's tools. One batch of 100 rows sent three times counted 300,
and its merge counted 100 while the base table was empty.

**Cause.** Rows were counted for every `appended` reply, which a repeat gets too, and when a merge committed, which is
before it is published.

**Fix.** `tidewater_rows_total` and the rate in `status` follow the rows that the manifest added.
`tidewater_merged_rows_total` counts when the version commits, at the table's home.

**Test.** `RowCountersTest` in the simulator. Both its cases fail on the released build. The script no longer shows the
bug.

**Cost.** Merged rows of a table with several tablets now count on its home's node.
