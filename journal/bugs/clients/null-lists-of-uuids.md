# Python could not append a batch whose lists of structs with a uuid were all null

**Found by** an independent model-run test of the clients. The released client took such rows.

**Cause.** Counting a batch's values for [N64](n64-frames-of-booleans.md) flattened each list. For only nulls pyarrow builds an empty array, which it cannot do with a nested uuid.

**Fix.** Such a column is not flattened.

**Test.** `test_a_list_of_structs_with_uuids_may_have_no_elements` failed before the fix.

**Cost.** None was seen.
