# After `restore --table`, writers brought back dropped and renamed columns

**Found by** two independent model-run tests, of the operator's tools and of recorded histories (N143).

**How it showed.** A table that gains columns was restored. A writer sent a former name, and got a new column beside the renamed one.

**Cause.** The new table had only the last schema, and former names are found in the earlier ones.

**Fix.** The table is created as the old one began, and [taken through each change](../../decisions/repair/a-restore-owns-its-table.md).

**Test.** `test_a_table_comes_back_with_its_whole_definition_and_only_under_a_free_name` failed before, at the restore itself. The finder's case shows the former names.

**Cost.** One call for each schema that the table has had. `table create --like` still makes a table with no past, as it is meant to.
