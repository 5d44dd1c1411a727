# Every post failed on a table with a large field id (N208)

Found by an independent model-run test of the nodes, as `internal`.

**Cause.** The cache of definitions took the highest id for the number of fields, and its weight overflowed.

**Fix.** It counts the fields.

**Test.** `test_a_post_finds_a_table_whose_field_ids_are_large` in `test_columns.py`, which failed first.
