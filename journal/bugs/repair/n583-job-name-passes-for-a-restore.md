# N583: A job's transaction named `restore-<uuid>` made its table look half restored

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The job died before its first commit. `restore --table` then refused the table, and after a drop the next backup deleted its copies at once.

**Cause.** A restore below level 4, or by 0.3's command, cannot mark its table. So an uncommitted transaction of that name is the only sign of one.

**Fix, in part.** A node refuses a new transaction of such a name in an unmarked table that has had rows. A true restore opens its own before any row comes.

**Rejected.** Refusing the name in every unmarked table would break 0.3's `restore --table`. Trusting an unmarked table that has rows would pass off a killed restore, which a writer has joined, as whole.

**In a table without rows** the clients refuse the name instead: both libraries, and so the command line, the connectors and the HTTP route. They let through a name that the table already has, so no job loses its cursor.

**Cost.** One more call to open a transaction of such a name.

**Left, and no fix is possible** while 0.3's `restore --table` must work. That command creates a table and then sends `open_transaction`, with a random UUID in the name.
A job with a client of 0.3, or with calls of its own, sends the same two calls, so a node can only refuse both or neither.

**Tests.** `test_no_user_makes_or_removes_the_sign_of_a_restore` and `test_a_job_cannot_take_a_restores_name_in_a_table_without_rows` failed before. The client of 0.3 is an expected failure in `test_known_restores.py`.
