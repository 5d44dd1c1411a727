# `restore --table` filled someone's empty table

**Found by** an independent model-run test of the operator's tools (N145).

**How it showed.** A script had created the dropped table again. The restore filled it and exited with 0, and the partitioning, sort order and rules were lost.

**Cause.** Any unused table with the same columns was taken for one that a killed run had left.

**Fix.** A run only fills a table that it has created itself, and knows a killed run's by its [mark](../../decisions/repair/a-restore-owns-its-table.md).

**Test.** The end of `test_a_table_comes_back_with_its_whole_definition_and_only_under_a_free_name`.
