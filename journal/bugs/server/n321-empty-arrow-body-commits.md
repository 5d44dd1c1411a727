# An empty Arrow body committed, and replaced rows with none (N321)

Found by an independent model-run test of the fixes to names, types and writers. A producer that died before its first batch had written no byte. Release 0.3.0 has it too.

**Cause.** The check for an end marker (N225) skipped a body of no bytes.

**Fix.** Appends, commits and parts refuse an empty body that is said to be Arrow.

**Test.** `test_cut_arrow.py`, which failed first.

**Cost.** A program that sent such a body to move only its cursor must leave out the content type, or send a closed stream. An empty JSON body still means no rows.
