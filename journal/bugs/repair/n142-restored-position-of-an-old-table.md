# A restore printed the start of a table that 0.2 wrote last as its position

**Found by** an independent model-run test of the operator's tools (N142).

**How it showed.** `cursors_ahead` gave a position since which a scan had every old row. A job that followed the manual would have counted them again.

**Cause.** A version of format 1 or 2 has a timeline of its own. The table's ordinary timeline, on which the job's cursor lay, was ended at 0, and the restore printed that.

**Fix.** For a timeline that was ended at such a version, it prints that version's own position.

**Test.** `CursorsTest` failed before.
