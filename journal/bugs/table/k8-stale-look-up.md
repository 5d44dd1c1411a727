# K8: a look-up that could not get its version in 3 s answered with the last one

**Found by** reading the journal against the manual, and reproduced by an independent model-run check of the cluster's history.

**How it showed.** While the store was slow, a catalog look-up answered 200 with a version that lacked merged rows, up to an hour of them. No page said so,
and the project's history check skipped any look-up that had taken 3 s.

**Cause.** One call, `describe_table`, served both readers of the base table and writers that open a stream. So that a table whose versions cannot be stored
would still take rows, it gave up waiting, for both.

**Fix.** The call has an optional `with_merges`. The catalog and `base_only` scans set it, and get a version with every merged row or `unavailable` with the cause.
The other way round, strict unless a writer opts out, was rejected: released clients send a plain describe to open a stream, and would have been shut out while
publishing was stuck. A released node ignores the field, so the fix holds once the roll has ended. The history check's excuse is gone.

`table describe` and `GET /v1/tables/T` stay lenient, since they must work on a damaged table. They name the version that is current, truly.

**Test.** `LazyPublishingTest.aReaderOfTheBaseTableWaitsForAVersionThatCannotBeStoredAndWritersDoNot`, which failed before the fix.

**Cost.** Availability: while a table's next version cannot be stored, its catalog look-ups wait and then fail, where they used to get an old answer.
Receipts that were already given out still read.
