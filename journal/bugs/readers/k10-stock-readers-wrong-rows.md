# K10: stock readers give wrong rows with no error

These were known from the project's own tests of the readers.

**Fixed.** Spark's `min` of 0.0, with [N28](n28-min-and-max-from-bounds.md).

**Open,** each with an expected-to-fail test in `test_known_readers.py` or `test_stock_readers.py`: Polars on a negative narrow decimal with a
typed literal, Spark on `truncate` near the lowest value, a `float` against infinity, and PyIceberg on a null list of structs.
All four showed on tables that Iceberg's own writer made through Spark (infinity was tried in PyIceberg only).
[What was tried](../../decisions/readers/stock-readers.md) is from earlier. The readers' code was read again for a way round each:

| case | why a writer cannot help |
| --- | --- |
| the typed literal | Polars ignores a column's bounds only if some schema of the table gave it another type. Inventing such a schema would be false |
| `truncate`, infinity | The reader spoils the filter's own literal. For `truncate`, only giving up partitioning would hide that |
| the null list | It is lost after the file is read |

Data files of 0.1.0 with floats or uuids are [now written again](n29-spark-negative-zero.md), and so lose that release's bounds.
