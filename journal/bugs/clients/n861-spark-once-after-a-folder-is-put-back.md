# N861: Spark's `once` skipped batches after a checkpoint folder was put back

An independent model-run test of the clients suspected it from reading, and a test on real Spark showed it. 0.3.0 does the same.

**Cause.** A folder from an older copy has the same query's id, so each batch passed for a replay. But Spark plans those batches anew, perhaps with input that was never stored.

**Fix.** Spark replays only the last batch. A query now fails at a stored text if the shared cursor has a later batch.

**Test.** `test_spark.py::test_once_replays_the_last_batch_but_refuses_a_folder_that_was_put_back` failed before.

**Cost.** It fails even if the batches are the same again.

**Open.** A folder that is one batch behind looks like a replay, whose rows may rightly differ. Texts with a name of their own, such as those that 0.3 stored, have no order to check.
Those of 0.3 name no query either, so a new query is skipped at them. `test_once_stores_or_refuses_new_rows_that_look_like_a_repeat` is expected to fail.
