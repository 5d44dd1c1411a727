# N336: A Series row whose labels are not all text is set aside cell by cell

**Found by** an independent model-run test of [N274's fix](n274-series-with-categorical-labels.md). `on_rejected` got bare cells, and the cursor was committed. A lone Series row fares the same. **It is still open.**

**Cause.** Such a Series is taken for a Series of rows. Refusing one in which no item is a row would mend it, and is untried.

**Test.** `test_a_series_with_other_labels_is_not_set_aside_cell_by_cell`, which is expected to fail.
