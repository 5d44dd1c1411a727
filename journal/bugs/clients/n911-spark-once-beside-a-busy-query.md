# N911, N913: Spark's `once` takes another busy query for the writer, and refuses a rightful repeat (open)

**Found by** an independent model-run test of the fixes for N725, N891 and N896, which caused both.

**How it showed.** Beside six young queries, 2 of 27 repeats of a plain job with `once="backfill-10"` and a timestamp in its rows failed with "from another query" (N913).
And a query that collected its batch, and joined it to the frame of another query in the same batch id, could never replay that batch (N911). Nothing stored was lost, but a new text, which the error advises, would double the rows.

**Cause.** A write whose thread and plan tell of no query may come from a pool inside any busy query, so it counts as theirs. In N911 the plan tells only of the other query, and outweighs the thread.

**Why it stays.** No fix was tried. Undoing the earlier ones would bring back a silent skip of a new query's rows, which is worse than this refusal.
For N911 the finder suggests keeping the thread's own query among the possible writers if it is busy and its id ends a number in the text.

**Test.** `test_once_lets_a_job_repeat_itself_with_other_rows_beside_a_busy_query` is expected to fail. N911 has no test.
The finder also noted that two older tests replay identical rows, which the digest now passes whichever query is taken for the writer.
