# N611: Spark's `once` skipped a new query's batches after its checkpoint folder was deleted

An independent model-run test suspected it from reading, and a test on real Spark showed it. The manual's `once=f"clicks-{batch_id}"` stored nothing, and the query succeeded.

**Cause.** A new query counts its batches from 0, so its texts are those of the old one.

**Fix.** The cursor that a query's texts share also names the first query to write one. Another query fails at a text that is stored, since its rows may be the same or new.
Naming the last query would not do: a new query could take the name with a batch that the old one had left out.

**Test.** `test_spark.py::test_once_takes_no_new_querys_batches_for_those_of_one_whose_folder_was_deleted` failed before.

**Cost.** A job that runs again from an empty folder on purpose now fails too. The jar of 0.3 noted no query, so its texts are still skipped.
