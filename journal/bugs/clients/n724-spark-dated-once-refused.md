# N724: A Spark query with a date for `once` could not run again

**Found by** an independent model-run test of the fix of [N692](n692-spark-once-from-a-thread.md), on real Spark. No release has it.

**Cause.** A text counted as made of the batch's id if it held those digits anywhere. Every query begins with batch 0, and `2027-01-05` has a 0.

**Fix.** The id must end a number, outside any date and its time of day.

**Rejected.** Looking only at the text's end, which refuses `2027-01-10`. Undoing that half of N692, which skips the batches of `f"clicks_v2{batch_id}"` in silence.

**Test.** `test_spark.py::test_once_lets_a_new_query_repeat_a_text_without_the_batchs_id`.

**Cost.** A fixed text such as `run-10`, or a date with its year last, may be `run-1` and batch 0, so a new query is still refused there.
An id that another digit follows, or that completes a date, is not seen, as in 0.3.0.
