# A value loses digits only if a person agreed

*When may a column round or cut a value?*

Three faults had one cause. A table gained a `float` from a producer's first schema, and rounded 52.52000812 once the producer moved to doubles. A gained `double` rounded
1234567890123456.78. And Java's time objects lost their nanoseconds, though every other way in refused them. In each, nobody had chosen the loss.

`Rounding` now travels with every builder of rows. It says whether the writer asked to have nanoseconds cut, and which fields were gained.

## Gained numbers

A table gains `long` and `double` for `int` and `float`. Widening the column later was the other option, but that rewrites the table, and any writer could cause it.
Parquet's encodings take back most of the extra width.

To stop a gained `double` from rounding, a reader must know that it was gained. We weighed three ways.

| option | why not |
| --- | --- |
| a mark on the field | Schemas are shared between tables by value, so the mark must count in equality. A `RowBatch` whose schema a program parsed would then differ from its table's. It also needs a new format, and misses columns that 0.4 gained |
| no `double` ever rounds text | A database's `0.33333333333333333333` is an ordinary value for a declared `double` |
| **derive it:** the table gains columns, and was not created with this one | chosen. It stores nothing |

The chosen rule is too strict for a `double` that an admin adds to such a table. That costs a refusal, and turning `gain-columns` off lifts it.
A tablet's owner does not know the rules, so the node that receives HTTP rows for a stream or a transaction decodes them once more, only if the table has a gained double.
JSON or Arrow on a raw WebSocket does not pass this check.

## Nanoseconds

Refusing is the costly choice, since every user of `Instant.now()` must add one call, and PostgreSQL cuts silently. But two events a few hundred nanoseconds apart become one
time, and a rule that differs by language cannot be remembered. In Java the refusal bypasses `onRejected`: a 0.4 job with a handler would have set 999 rows in 1,000 aside, and exited with 0.
