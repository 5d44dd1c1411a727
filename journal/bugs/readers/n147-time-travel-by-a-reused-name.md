# N147: PyIceberg filters an earlier snapshot by the present columns

**Found by** an independent model-run test that followed the manual. **It is still open**, as a fault of the reader.

**How it shows.** A column is dropped and added again. A scan of an earlier snapshot shows the old column, but a filter on its name gives no rows.

**Cause.** PyIceberg projects by the snapshot's schema, and binds the filter to the current one.

**Test.** `test_pyiceberg_filters_an_earlier_snapshot_of_sparks_own_table` is expected to fail. It shows the same on a table that Spark wrote, with no Tidewater in it.

**Why no way of writing avoids it.** The current schema must give the name to the new column, and the old files cannot change. These were weighed and not built:

- Refusing to use a name again takes away a documented feature, and swaps of names with it.
- The catalog could hide those snapshots from PyIceberg. It sees no filter, so that would also end right reads without one, and every follower's place.

The readers' page lists the fault, with a pinned name as the remedy.
