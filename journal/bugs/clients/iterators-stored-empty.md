# Python stored a `map()` or a generator as an empty list in a large batch

Found by an independent model-run test of the clients. Small batches of the same rows were right.

**Cause.** Rows that encode to over 8 MiB are halved and encoded again, and the first encoding had used their iterators up.

**Fix.** Each row is read once, and it is the result that is halved. A row that goes to `on_rejected` still holds its spent iterators.

**Test.** `test_iterators_keep_their_values_in_a_batch_that_must_be_halved` failed before the fix. The tester's script passes. No cost
was measured.
