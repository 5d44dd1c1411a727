# A repeated restore reported an old result as new

**Found by** an independent model-run test of the operator's tools (N136).

**How it showed.** An operator restored as a rehearsal, took a later backup, and ran the same restore again. It exited with 0, and the new cluster had 100 of 200 rows.

**Cause.** A run that finds a finished one only opens the buckets, which is meant for a kill just before that step. It compared the sources' URLs, and not their states.

**Fix.** It goes on only if the source is the same backup, or a cluster whose every log still ends where the finished run first read it, and only if that run accepted no loss. Otherwise it refuses.
The first reading counts and not the last, since tables of one tablet are copied as of that.

**Test.** `test_a_finished_restore_is_not_repeated_once_its_source_has_changed` kills a restore at four steps, for both kinds of source. It failed before. The simulator now holds each restore of a running cluster to the start of that run, and not of the first.

**Rejected.** Bringing the destination up to date. A late request of the finished run may let nodes in at any time.

**Cost.** A restore that is killed in its last few requests needs a new prefix if its source has changed, or if it had accepted a loss.
