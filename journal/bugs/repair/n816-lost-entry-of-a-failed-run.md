# N816: The lost entry of a failed run hid a whole backup

**Found by** an independent model-run reading of the operator's tools, and then reproduced.

**How it showed.** Two runs were killed, and the store lost the entry under `runs/` of the first. `restore` then exited with 1, though the last complete backup was whole.

**Cause.** The search for the last finished run stopped at any gap, since the lost entry might have finished a newer backup.

**Fix.** It passes a gap if the entry before it is there and that run has no index. An entry that finished a run would have left an index, or deleted the entry before it. The exception is a run that had no tables and was killed just after its last write: the backup before it then counts as the last.

**Test.** `test_the_lost_entry_of_a_failed_run_does_not_hide_the_last_backup` failed before. `test_an_earlier_backup_does_not_stand_in_for_one_whose_entry_is_lost` guards the refusal.

**Longer gaps.** The same proof covers several lost entries in a row: some entry before the gap is there, and no run from that one to the gap's end has an index. Both tests now try such gaps.

**What is left.** A gap just after a failed run whose index is still there is refused by name, since that run may have finished. Deleting the later entries cures that.
