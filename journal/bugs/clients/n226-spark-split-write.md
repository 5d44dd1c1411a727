# N226: One Spark write stored one column in two

An independent model-run test of the connectors renamed a column and reused its name while a write ran.

**Cause.** Each task matched names in the schema that the table had at its own first row.

**Fix.** The driver matches them once, and gives every task that schema.

**The same kind.** The filter of `replace` was read in the names at the commit, so it could remove other rows. Such a write now fails with `schema_conflict`.

**Tests.** In `test_spark.py`, `test_a_write_keeps_the_names_that_it_began_with` and `test_a_filter_whose_name_has_moved_replaces_nothing` failed before the fix.
