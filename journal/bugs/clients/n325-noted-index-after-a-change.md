# A noted pandas index is still dropped in two cases (N325)

Found by an independent model-run test of the fixes to names, types and writers. An Arrow table with only pandas' note of a range index is stored without it if the column has been renamed, or if the table began to gain columns after the writer or node last read its rules. Release 0.3.0 has both.

**Cause.** The checks of N228 go by current names and remembered rules.

**Fix.** None yet, and none was tried. The note should be matched against former names too, and one that names no column should make the writer ask afresh whether the table gains.

**Test.** `test_range_index.py` has both cases as expected failures, for Python's writers. Posts have none.
