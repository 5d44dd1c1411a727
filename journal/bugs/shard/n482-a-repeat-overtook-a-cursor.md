# N482: A repeat still moved the cursor back while the next was being logged

**Found by** an independent model-run test of the fixes to the nodes. It is what N363's fix missed.

**How it showed.** Cursor A's repeat arrived during B's log write, and the stream reopened at A in 19 tries of 20. Also, the new cursor `page-2B` was refused after `page-1a`.

**Cause.** The check looked only at what had been applied, and knew cursors by Java's hash code, which those two share.

**Fix.** It goes by the last such batch that was admitted, and hashes the cursor properly.

**Test.** `test_nor_does_one_that_comes_while_the_next_cursor_is_being_logged`.
