# A row whose only values were `{}` got 200 and was not stored (N230)

Found by an independent model-run test of the clients. One of the values was for a list.

**Cause.** It was taken for a pandas frame without rows.

**Fix.** It is a row, and so is refused, if a line break follows it, or if only a list column spoke for a frame.

**Test.** `PandasJsonTest.whatWouldBeLostOrHasTwoReadingsIsRefused`, which failed first.
