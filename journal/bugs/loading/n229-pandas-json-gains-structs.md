# pandas' default JSON gained a struct with a field for each row (N229)

Found by an independent model-run test of the clients. A frame of 100 rows was stored as one.

**Cause.** An object was taken for a frame only if every name in it was a column already.

**Fix.** Objects with the same integer keys are judged whatever their names. Several new columns are read as `--like` reads them, and what stays ambiguous, such as a single one, is refused.
A frame with an index of words and only new columns still looks just like one row of objects.

**Test.** `NewColumnsTest` and `PandasJsonTest`, which failed first.
