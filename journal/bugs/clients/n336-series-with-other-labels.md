# N336: A Series row whose labels are not all text was set aside cell by cell

**Found by** an independent model-run test of [N274's fix](n274-series-with-categorical-labels.md). `on_rejected` got bare cells, and the cursor was committed. A lone Series row fared the same.

**Cause.** Such a Series was taken for a Series of rows.

**Fix.** A pandas Series with an item that is no row raises `TypeError`, if no item is a row or if a label names a column.

**Test.** The last two of `test_interrupted_transactions.py`, which failed first.

**Cost.** A Series of rows that holds only junk is refused whole, and is not set aside. Nothing tells it from a row of a frame without a header.
