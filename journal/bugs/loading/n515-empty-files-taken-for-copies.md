# Two numbered files without rows were refused as copies (N515)

Found by an independent model-run test of the fixes to the clients. 0.3.0 loads them.

**Cause.** All files of a series are now compared, and two that hold only a header are equal.

**Fix.** Equal files are refused unless they are read and found to have no rows.

**Test.** `test_equal_files_without_rows_are_no_copies` in `test_load_choices.py`, whose CSV case failed first.
