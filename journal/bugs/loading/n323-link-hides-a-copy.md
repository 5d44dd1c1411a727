# A symbolic link hid a gzipped copy (N323)

Found by an independent model-run test of the fixes to names, types and writers. The rows were loaded twice. Release 0.3.0 has it too.

**Cause.** Copies were looked for after aliases had been left out, and the name that stayed could be the link's.

**Fix.** All names are compared, and a pair passes only if both lead to one file. Numbered copies without their original are compared with the first of them.

**Test.** Two cases in `test_load_choices.py`, which failed first.

**Later.** Two numbered files that equalled each other, but not the first of their series, were still both loaded. Now all of a series are compared by digest.
`test_so_are_equal_ones_that_differ_from_the_first` has the case.
