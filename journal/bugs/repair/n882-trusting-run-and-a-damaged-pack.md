# N882: With `--trust-copies`, a damaged copy of a pack failed every run

**Found by** an independent model-run test of the fixes to backups.

**How it showed.** The backup's store damaged a pack's copy, and one of its two tables was merged. Each trusting run exited with 1, though the cluster had the pack.

**Cause.** The fix of N771 reads a copy to cut it, after the step that can replace a damaged one.

**Fix.** The copy of a pack that is only partly in use is never trusted.

**Test.** `test_a_trusting_run_replaces_a_damaged_pack_that_it_must_cut` failed before.

**Cost.** A trusting run reads such a copy twice. A pack is also cut if its tables fall into two parts of the index, of 1,000 tables each. Damage to that one still needs a run without the flag.
