# The Java batch that brought a column lost the digits of a widened one (N130)

Found by an independent model-run test of the clients: 16777217.25 was stored as 16777218 in a `double`, in the rows before the one that brought a column.

**Cause.** `RowBatchBuilder.movedTo` used the readers' projection, which widens the rounded float and forgets the double kept beside it.

**Fix.** It shares the writers' projection with `RowBatch.unrounded` and `RowBatch.movedTo`. It costs nothing.

**Test.** `FormerNamesTest.rowsBeforeOneThatBringsAColumnKeepTheirDigits`, seen to fail first.
