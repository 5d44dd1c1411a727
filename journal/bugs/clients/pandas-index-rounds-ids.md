# Large ids in a pandas frame's named index were rounded when one was missing

Found by an independent model-run test of the clients: 1234567890123456789 was stored as 1234567890123456768.

**Cause.** `reset_index` guesses a type, and takes floats for integers beside a missing value.

**Fix.** A level of objects, or of integers with a gap, becomes a column of its own objects.

**Test.** Both cases of `test_large_ids_in_an_index_keep_their_digits_beside_a_missing_one` failed before the fix. The tester's script
passes. No cost was measured.
