# K153: Spark's `once` inside `foreachBatch` used up a table's names

An [earlier model-run test](engines-skip-other-rows.md) found it by reading.

**Cause.** Each text had a transaction, and a table holds 100,000.

**Fix.** Texts that hold their epoch's number share a name for each 10,000 epochs, with a bit for each in its cursor. Every write with `once` looks in both places.

**Rejected.** Keeping only the last epoch, or deleting earlier names, would break the promise for a text that is skipped and written later, or written again.

**Test.** `test_spark.py::test_once_in_foreach_batch_takes_one_name_for_many_epochs` failed before the fix.

**Cost.** Each write with `once` lists the table's transactions, and the jar of 0.3 does not see the shared names. A text without the epoch's number still takes a name.
