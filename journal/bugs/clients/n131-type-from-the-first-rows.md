# Python typed a gained column by the first rows of an append (N131)

Found by an independent model-run test of the clients. After 5,000 values of 0.5, the integer 9007199254740993 was stored rounded. After values of 10, a 10.5 was refused.

**Cause.** An append is converted in pieces, and the first piece with a new column brought it. Java looked at one row of an `Iterable` that was no collection.

**Fix.** On meeting a new column, both clients read ahead, and keep copies of what they read, since a generator may refill its row. Python sends the node all those values in one call.
The reading is bounded, as columns.md says. Past the bound an id is refused, and not rounded. [One guess](../../decisions/loading/one-guess-of-types.md) has the reasons.

**Wrong guess.** The reader was first a class with `__next__`, in which a signal handler's `StopIteration` would have passed for the end of the rows.

**Tests.** `test_the_last_row_of_an_append_has_a_say_in_a_type` in `test_columns.py`, and `FormerNamesTest.laterRowsOfAnIteratorHaveASayInAType`.
