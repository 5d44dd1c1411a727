# A backup deleted its copy of a staged part that the cluster had lost

**Found by** an independent model-run test of repeated requests (N165).

**How it showed.** The cluster lost a part's list and file. The next backup exited with 0 and deleted its own copies. A restore that lacked a part's file also said nothing.

**Cause.** Both left such a part out on purpose, so that it would not hold up committed rows.

**Fix.** A part is treated like any other rows. The backup uses its own copies, and refuses if neither side has one. A restore lists the part as a loss.

**Test.** `test_a_staged_part_is_never_left_out_in_silence` failed before.

**Cost.** A part that is lost before any backup has it stops backups until it expires, or its table is dropped.
