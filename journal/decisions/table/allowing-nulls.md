# A required column becomes optional with a new schema, and nothing else

## The problem

An independent model-run test made a table with `phone string not null`, and then had its source send a null. Those rows were refused for good,
because no change could lift `not null`. Iceberg allows it without a rewrite. It looked harder here: the native encoding gives a required column no
null bitmap, and its Parquet pages have no definition levels, so bytes of the old schema are not valid in the new one.

## Options

| question | option | result |
| --- | --- | --- |
| Old files | Rewrite them, as a widening does | Readers would be shut out for an hour for each 100 GB, and no reader needs it |
| | Leave them | Chosen. Spark, PyIceberg, Polars and DuckDB read a mix of old and new files rightly. The first three were also tested with `is null`, `is not null` and `=`, on plain, nested and partition columns |
| The call | Let `alter_table` take a schema with the field optional | Python would need code to edit the schema, and the audit log does not record that call |
| | A change of its own, `allow_null` | Chosen. The node resolves the path once, to a field id, so a late copy or a rename on the way does no harm |
| Open writers | Look the table up again whenever a null is refused | Not built. A job that sets bad rows aside would pay a call for each such batch, in both clients and both engines |
| | They keep their schema | Chosen. It is the rule for an added column and a widened `int` too. Handles and the Kafka sink already move on by themselves |

## Why the encodings needed no change

Every batch, block and file names the schema that it was written in, and is decoded by that one. There are two places where encoded bytes are copied.
A pass copies packed pages only into a file of the same schema id. A compaction copies a row group only if the file's own schema equals the one that it
writes, and that comparison includes whether each field is required. `MaintenanceTest` now holds it to that for five kinds of field.

A batch's digest sums its values that are not null, and never sees a bitmap. So a repeat is recognised across the change.

## What did need a change

The danger was in the other direction: code that holds the *old* schema and meets *new* rows.

- A scan that breaks starts afresh in the newest schema, and fits the rows to the one that its caller was given. Java took a struct with the same fields
  for the same struct. Python relied on Arrow's cast, which refuses the harmless nulls under a null struct. Both now carry on if no required field is null, and otherwise say that a column has changed.
- A delete keeps its parsed filter, whose fields were required. It failed with "a value is required" at the first null. A filter now reads its fields as optional.
- `restore --table` replays each schema as a step, and would have taken this one for an addition. Below level 5 the change is refused, since 0.4's scans and restores do not expect it.

## What we could not fix

A Spark stream that is running keeps the schema that it started with, and read a null `long` as 0. A new stream, and batch queries on a table that Spark had cached, were right.
Listing every column as optional in Iceberg's metadata would prevent it, but then no reader would ever see `not null`, and an exported table would lose it.
The manual and the command's help say to restart such streams, and `test_history.py` shows both outcomes.

## Cost

Three calls each, in milliseconds, on four shared cores with a local store. The table has nine columns. The command line's time is mostly its JVM's start.

| rows | Python | HTTP | command line |
| --- | --- | --- | --- |
| 1,000 | 56 to 117 | 56 to 96 | 845 to 911 |
| 3,000,000 | 51 to 55 | 35 to 50 | 783 to 923 |
