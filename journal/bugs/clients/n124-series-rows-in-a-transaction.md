# N124: A transaction took rows that were pandas Series apart

**Found by** an independent model-run test of the clients.

**How it showed.** The rows of `iterrows()` were refused. With `on_rejected` their cells were set aside one by one, and the cursor was committed.

**Cause.** Whatever exported Arrow counted as a frame, and a Series does. The reverse mistake was there too: after one row, the next hundred items counted as rows, even frames.

**Fix.** One test says whether an item is a frame, by the rule that streams use for rows, and every item is put to it.

**Test.** `test_a_series_is_a_row_and_a_frame_is_rows_wherever_they_stand`, seen failing first. The finder's script passes.

**Cost.** One attribute look-up for each dict.
