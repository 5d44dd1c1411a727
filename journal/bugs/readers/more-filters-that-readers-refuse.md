# Four more filters on which stock readers fail

**Found by** an independent model-run test of the clients. Each fails with an error, and none gives wrong rows.

| reader | filter | cause |
| --- | --- | --- |
| Polars | on a list or map that was added to a struct | It looks for the field in older files' statistics, as in N65. Those files are not written again for a list or map, so it lasts |
| PyIceberg | `is null` or `is not null` on a list or map | It cannot project one for a filter |
| PyIceberg | `<` or `in` on a widened decimal, with a value that needs the new digits | It gives the value the type of an older file. `=` passed, since bounds ruled that file out |
| Spark | `in` on a `binary` column, with a null in the list | An internal error while it optimizes the query. The report had a repeated value, which is not needed |

**Not fixed.** All four fail with the same errors on a table that Spark wrote with Iceberg's own library, with no Tidewater involved.
[The readers' page](../../../docs/readers.md) lists them.

**Tests.** Strict expected failures: the last three in `test_known_readers.py`, and
`test_spark_finds_bytes_in_a_list_that_has_a_null` in `test_stock_readers.py`, which has the Spark session.
