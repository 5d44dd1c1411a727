# A pandas column of fixed-width bytes was cut at each value's first zero

Found by an independent model-run test of the clients. A column that was assigned from a NumPy array of SHA-256 digests has the dtype `S32`. Of 1,000 digests, 126 were
stored shorter than pandas shows them, with no error.

**Cause.** The client gave every column that does not hold objects to `pyarrow.array`, which reads that dtype as C strings.

**Fix.** Such a column goes the way of objects. Arrays inside cells already did, and an index or a category cannot have the dtype. Zeros at a value's end are dropped
by NumPy itself, before the client sees them.

**Wrong guess.** The first probe passed, because a frame's constructor turns such an array into objects. Assigning a column and `astype` do not.

**Test.** `test_objects_in_frames.py` failed before the fix. The tester's script passes.

**Cost.** Such a column is copied to Python's `bytes` first.
