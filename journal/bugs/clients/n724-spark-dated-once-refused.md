# N724, N793: A Spark query with a date for `once` could not run again

**Found by** an independent model-run test of the fix of [N692](n692-spark-once-from-a-thread.md), on real Spark. No release has it.

**Cause.** A text counted as made of the batch's id if it held those digits anywhere. Every query begins with batch 0, and `2027-01-05` has a 0.

**Fix.** The id must end a number, outside any date and its time of day.

**Rejected.** Looking only at the text's end, which refuses `2027-01-10`. Undoing that half of N692, which skips the batches of `f"clicks_v2{batch_id}"` in silence.

**Test.** `test_spark.py::test_once_lets_a_new_query_repeat_a_text_without_the_batchs_id`.

**Cost.** A fixed text such as `run-10`, or a date with its year last, may be `run-1` and batch 0, so a new query is still refused there if its rows differ.

**The rest.** An id that another digit followed, or that completed a date, was not seen, so a new query's batches were skipped. A later test (N793) also found forms of a time that were still refused.
Day 00 is now no date, so `f"2027-01-{id:02}"` fails at batch 0. A fraction, more offsets and `year=2027/month=01/day=10` now belong to a date.
For digits amid others, each cursor notes its query and batch. They count as the id if that query's next or previous batch wrote the same text with its own id in their place. `week-05` stays a fixed text.
The cases `followed` and `day` of `test_once_knows_a_new_query_however_its_batch_is_written` failed before.

**The rows decide first.** No list of forms tells a time from an id in `202701050000` or `2027-01-05-10`. So tasks sum their rows' hashes, and a cursor keeps the sum of its last write.
The same text with the same rows is skipped, whatever its form. `test_once_lets_a_new_query_repeat_any_text_with_the_same_rows` failed before, and the tests of a new query now give it other rows.
It costs a hash of each row, and a new query's first batch is skipped if it equals the old one's only batch. A sum for each of 10,000 batches does not fit in a cursor.
Refusing all other rows would need no pattern, but it refuses the rerun of a job with the manual's `2027-01-05` and a `current_timestamp()` column, which 0.3.0 ran.

**Open.** A new query is skipped if the id is a time's hour, minute or second, or if digits follow it and the old query wrote only one batch. The case `hour` is expected to fail.
A query that names each hour's file by its time writes the very same texts in the very same batches, and may repeat them. Only the rows could tell the two apart, and a column such as `current_timestamp()` differs in a rightful repeat too.
With other rows, `202701050000`, `2027-01-05-10` and `2027-01-05_10-30` stay refused: each may end in an id, and a refusal loses nothing.
