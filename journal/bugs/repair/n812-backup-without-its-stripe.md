# N812: A backup that lost its `stripe` object could be neither restored nor continued

**Found by** an independent model-run reading of the operator's tools, and then reproduced.

**How it showed.** With that one line of text missing or damaged, `restore` took the backup for something else, and `backup` asked for an empty prefix. Every copy was still there.

**Cause.** The object that keeps nodes off the prefix was also the only sign of a backup.

**Fix.** A prefix is a backup too if it has a sound entry under `runs/`, and neither `cluster` nor `identity`. A restore just reads it, and the next backup stores `stripe` again.

**Test.** Both cases of `test_a_backup_outlives_the_object_that_reserves_its_prefix` failed before.

**Cost.** One more listing for a restore from a cluster.
