# One row with clashing fields had every row with a new column set aside (N232)

Found by an independent model-run test of the clients. A row had both `"log.level"` and `log: {level}`, and 1,000 good rows went to the handler.

**Cause.** If the new columns made no valid schema together, none was brought.

**Fix.** Only those that cannot be are left out. Of two that share a path, the one that the table has, or that came first, stays.

**Test.** `test_fields_that_cannot_be_gained_take_only_their_own_rows_with_them` in `test_columns.py`, which failed first.
