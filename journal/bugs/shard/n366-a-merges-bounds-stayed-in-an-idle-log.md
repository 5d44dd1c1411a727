# N366: Deleted values stayed in an idle tablet's snapshot

**Found by** an independent model-run test of the core. N111's own script failed in one run of four on a busy machine, and one slow write made that three of three.

**How it showed.** Long after `gone_by`, a deleted value could be found in the log and the snapshot of a tablet other than the home.

**Cause.** A merge's record has each file's least and greatest values. N111's rule made a snapshot due after a merge, but not after the record that retires it. A snapshot between the two kept the merge, and none followed.

**Fix.** Retiring makes a snapshot due too, and a merge's own object is trimmed as an append's is.

**Test.** `IdleLogTest.aMergedFilesBoundsLeaveThoughASnapshotWasMadeBeforeItWasPublished` failed first. All its cases now look for merges as well as rows.

**Cost.** At most one more snapshot when a shard falls idle.
