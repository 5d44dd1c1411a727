# N912: `table create --like` takes a first row with other signs for a header (open)

**Found by** an independent model-run test of N893's fix. 0.3.0 does the same.

**How it showed.** `ann,02134-1234` above five-digit codes became the columns' names, and a load then exited with 0 without that row.

**Cause.** A name counts as a value only if it has the same signs as a value below it.

**What was tried.** A wider rule caught such rows, but refused real headers such as `region,2024-01` above `12%` (N893). The two look alike, so the narrower rule stays.

**Test.** `test_no_table_is_made_like_a_first_row_with_a_longer_code` is expected to fail.
