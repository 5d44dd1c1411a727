# `verify` read none of a table's data while a history segment was missing

Found by an independent model-run test of the operator's tools.

**How it showed.** With a segment and a data file both deleted, `verify` named only the segment.

**Cause.** The audit read all segments in one call, outside the loop that notes a damaged object and carries on.

**Fix.** It reads them in that loop.

**Test.** `test_restore.py`, which was expected to fail until then.
