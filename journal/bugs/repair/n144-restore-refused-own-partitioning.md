# `restore --table` refused a table's own partitioning

**Found by** an independent model-run test of the operator's tools (N144).

**How it showed.** A table with the columns `at` and `at_day` was later partitioned by `day(at)`. It could not be restored, nor be the model of `table create --like`.

**Cause.** A partition field whose name is taken gets another only in a later partitioning. Both commands made the current one the new table's first.

**Fix.** A restore repeats the partitionings in their order. A table that is made like one whose partitioning has changed gets free names in its first too. That waits for level 4, since older nodes would work out other names.

**Test.** `test_a_table_comes_back_with_its_whole_definition_and_only_under_a_free_name` failed before.
