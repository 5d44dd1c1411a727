# `to_pandas()` failed on a list of uuids

**Found by** an independent model-run test of the clients.

**Cause.** pyarrow cannot convert a list of an extension type.

**Fix.** Such a column becomes Python's objects.

**Test.** `test_pandas_is_given_uuids_in_lists` failed before the fix.

**Cost.** Those columns are converted value by value.
