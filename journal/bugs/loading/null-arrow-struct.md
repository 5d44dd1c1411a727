# A null struct or map given as a pyarrow scalar was stored as a value

Found by an independent model-run test of the clients.

**Cause.** Those scalars are mappings, and a null one has no keys, so it was read as an empty dict.

**Fix.** Scalars are recognised before mappings.

**Test.** `test_arrow_scalars_of_structs_and_maps_keep_their_nulls` failed before the fix. The tester's script passes. No cost was
measured.
