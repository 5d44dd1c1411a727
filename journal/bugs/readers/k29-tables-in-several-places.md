# K151, K29: readers missed files in other buckets and at other endpoints

**Found by** reading the design of [table folders](../../decisions/table/table-folders.md), and by ClickHouse after `bucket add`.

**Endpoints.** The catalog gave readers only the first bucket's endpoint, so a table in a bucket elsewhere could not be read. A look-up now carries its own bucket's
endpoint in the table's `config`, where that differs from the first. `test_buckets.py::test_readers_are_told_the_endpoint_of_each_tables_bucket` fails without the fix.
The cost is that Iceberg lets a table's settings override the reader's own.

**Still open: files outside `location`.** A table that moves to an added bucket leaves its older files behind, as does an upgrade from 0.1. Two cures were weighed, and neither was built.
Keeping each table where it began means that an added bucket takes no load from existing tables, which is what it is added for. Rewriting a moved table copies all its data, and older snapshots and receipts
would still name the old files. `test_known_buckets.py` shows the fault, and a table that it leaves at two endpoints.
