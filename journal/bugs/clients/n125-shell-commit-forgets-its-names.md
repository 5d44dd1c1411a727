# A shell job's commit went by the newest column names (N125)

Found by an independent model-run test of the command line. Between `transaction open` and `transaction commit --replace "day = ..."`, the name `day` passed to another column.
The commit removed a row of another day, and put its own date in the wrong column.

**Cause.** The printed handle had no schema id, so the commit described the table afresh. It also threw away the id that an HTTP handle carries.

**Fix.** The command line uses the HTTP API's `WriterHandle`, for rows, for the filter and for the count that it asks consent to. Both now always print the id, even 0.
A handle of 0.3 may lack it. The command line reads that in the newest names, as 0.3 did, and refuses it if any name of the table has meant two columns.

**Wrong guess.** I expected the finder's commit to succeed. The node refused it with `schema_conflict`, because the filter's column had been renamed, and the table stayed as it was.

**Cost.** A shell job must open its transaction again to use a new name, like every other writer. A node still reads a handle without an id as schema 0, since that is what its own earlier release meant.

**Test.** `test_shell_jobs.py`, whose first three tests fail on 0.3.0.
