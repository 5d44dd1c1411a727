# N583: A job's transaction named `restore-<uuid>` made its table look half restored

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The job died before its first commit. `restore --table` then refused the table, and after a drop the next backup deleted its copies at once.

**Cause.** A restore below level 4, or by 0.3's command, cannot mark its table. So an uncommitted transaction of that name is the only sign of one.

**Fix, in part.** A node refuses a new transaction of such a name in an unmarked table that has had rows. A true restore opens its own before any row comes.

**Rejected.** Refusing the name in every unmarked table would break 0.3's `restore --table`. Trusting an unmarked table that has rows would pass off a killed restore, which a writer has joined, as whole.

**Left.** The name is still taken in a table that has had no rows, at its home or in its base table. The manual now reserves it.

**Tests.** `test_no_user_makes_or_removes_the_sign_of_a_restore`. The empty table is an expected failure in `test_known_restores.py`.
