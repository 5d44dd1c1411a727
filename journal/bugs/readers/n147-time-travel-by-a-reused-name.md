# N147: PyIceberg filters an earlier snapshot by the present columns

**Found by** an independent model-run test that followed the manual. It is a fault of the reader, which the catalog now turns into an error.

**How it shows.** A column is dropped and added again. A scan of an earlier snapshot shows the old column, but a filter on its name gives no rows.

**Cause.** PyIceberg projects by the snapshot's schema, and binds the filter to the current one.

**Test.** `test_pyiceberg_filters_an_earlier_snapshot_of_sparks_own_table` is expected to fail. It shows the same on a table that Spark wrote, with no Tidewater in it.

**No way of writing avoids it.** The current schema must give the name to the new column, and the old files cannot change. Refusing to use a name again would take away a documented feature.

**Fix.** The catalog [makes PyIceberg's time travel to such a snapshot fail](../../decisions/readers/refusing-time-travel.md). `test_pyiceberg_cannot_travel_to_where_a_name_meant_another_column` holds that.

**Left.** `count()` still gives 0 if statistics rule out every file for the wrong column, since it then uses no schema, and a batch reader gives no batch if no row passes. A reader that opens a `metadata_location` does not ask the catalog.
