# N363: The repeat of a batch without rows moved the cursor back

**Found by** an independent model-run test of the core.

**How it showed.** An HTTP writer saved cursors A and B with one offset and one `sequence`. A late copy of the first got 200, and the stream reopened at A.

**Cause.** Only a batch before the saved place counted as a repeat. One at that very place was taken as new.

**Fix.** If the shard remembers having stored that batch, and the cursor has since changed, it answers `commit_forgotten` and logs nothing. It cannot tell a late copy from a writer that means to go back.

**Rejected.** Refusing B is the plainer rule, but the manual of 0.3 asks only for "a `sequence` of 1 or more", so writers that always send 1 must keep working.

**Test.** `test_a_repeat_without_rows_does_not_move_the_cursor_back` failed first.

**Left.** The memory is that of the last 8,192 batches. A writer that raises its `sequence`, as the manual now says and the libraries do, needs none.
