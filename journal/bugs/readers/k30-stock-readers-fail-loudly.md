# K150, K30: PyIceberg and Polars failed on legal tables

These were known from the project's own tests of the readers.

**Filters on a widened `int` or `float`: fixed.** Both decode a bound as the present type. Manifests now list 8-byte bounds, and are
[written again after a widening](n31-polars-skips-decimals.md). Test: `test_filters_on_columns_widened_after_a_merge`.

**Two partition fields of one decimal type: fixed.** Avro prints the second as a name, which PyIceberg cannot look up. Each now has a
type of its own name, and old manifests are written again after the next commit. Test: `test_two_partition_columns_of_one_decimal_type`.

**A dotted name in PyIceberg's filters: fixed.** It worked on a table of Iceberg's own writer, which escapes the dot in Parquet's names.
Ours now writes `a_x2Eb` too, with an underscore more if a sibling has that name. Names inside lists and maps [stay as they are](../loading/escaped-dots-went-too-far.md). Test: `test_names_with_dots`,
which was expected to fail before. Cost: whoever opens a data file without Iceberg sees the escaped name.

**Open: a struct with a required field, added inside a list.** An independent model-run test of the fixes to tables found that PyIceberg fails on older
files, as it did with the last release: it makes the nulls itself, and Arrow refuses them. Listing the field as optional would not reach the schemas that
tables already have. Expected to fail: `test_pyiceberg_reads_rows_older_than_a_struct_inside_a_list`.

**Open,** each with an expected-to-fail test in `HistoryTest`: a new plain stream once history has expired, and the cap of 30,000 snapshots.
Neither was changed:

- A new stream would get every row if the stand-in for expired history were an `append` of all its files. That means writing every manifest again at each
  expiry. Worse, a stream with `stream-from-timestamp` in the expired past, as a late follower has, would then get old rows twice in silence, where it now fails.
- For the same reason Spark's `.changes` gives none of the stand-in's rows. It gives every commit that is served under its own id, as on any table whose
  snapshots have expired, and `HistoryTest` checks that.
- Without the cap, a table that commits five times a second would make each look-up 60 MB, by arithmetic, for every reader, and a node holds that while it answers.
  A follower that the cap cuts off fails, and misses nothing in silence.
