# A symbolic link hid a gzipped copy (N323)

Found by an independent model-run test of the fixes to names, types and writers. The rows were loaded twice. Release 0.3.0 has it too.

**Cause.** Copies were looked for after aliases had been left out, and the name that stayed could be the link's.

**Fix.** All names are compared, and a pair passes only if both lead to one file. Numbered copies without their original are compared with the first of them.

**Test.** Two cases in `test_load_choices.py`, which failed first.

**Limit.** Two numbered files that equal each other, but not the first of their series, are both loaded.
