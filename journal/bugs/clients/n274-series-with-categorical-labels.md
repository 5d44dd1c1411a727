# N274: A Series row with categorical labels was still taken apart

**Found by** an independent model-run test of [N124's fix](n124-series-rows-in-a-transaction.md), with the rows of a pivot. `on_rejected` got bare cells, and the cursor was committed.

**Cause.** A Series counted as a row only if pandas called its index's type `string`.

**Fix.** A categorical index is judged by its categories, in streams too. It costs nothing.

**Test.** The categorical case of `test_a_series_is_a_row_and_a_frame_is_rows_wherever_they_stand`, seen failing first.
