# N612: Spark's `once` succeeded on a half-restored table that lacked the rows

An independent model-run test suspected it from reading, and a test on real Spark showed it.

**Cause.** The write listed the table's transactions before it opened its own. A table whose restore was stopped refuses the open, but lists the cursors that it has adopted.

**Fix.** The write opens its name first.

**Flink is not affected,** by reading. Its listing can only refuse a job or choose a number, and each commit then opens the name and checks that number. A Spark query opens its name first.

**Test.** `test_spark.py::test_once_does_not_take_a_half_restored_table_for_one_that_has_the_write` failed before.

**Cost.** A text that is repeated outside the query that stored it leaves an empty name.
