# K30: PyIceberg and Polars failed on legal tables

These were known from the project's own tests of the readers.

**Filters on a widened `int` or `float`: fixed.** Both decode a bound as the present type. Manifests now list 8-byte bounds, and are
[written again after a widening](n31-polars-skips-decimals.md). Test: `test_filters_on_columns_widened_after_a_merge`.

**Two partition fields of one decimal type: fixed.** Avro prints the second as a name, which PyIceberg cannot look up. Each now has a
type of its own name, and old manifests are written again after the next commit. Test: `test_two_partition_columns_of_one_decimal_type`.

**Open,** each with an expected-to-fail test: a dotted name in PyIceberg's filters (`test_known_readers.py`); a new plain stream once history
has expired, and the cap of 30,000 snapshots (`HistoryTest`). The first of those two needs every manifest rewritten at each expiry, and
the cap bounds what a look-up costs. The dotted name is not only the reader's fault: the same filter worked on a table of Iceberg's own
writer, probably because that escapes the dot in Parquet's names. Doing so here was not reached.
