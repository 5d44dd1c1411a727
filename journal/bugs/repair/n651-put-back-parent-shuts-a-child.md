# N651: After a split shard's lost objects were put back, its quieter child stayed shut

**Found by** an independent model-run test of the fixes of backup and restore. It was a regression of [N492](n492-split-hides-a-witnessed-loss.md)'s fix, and no release had it.

**How it showed.** The store lost a parent's last objects for a while. Once they were back, one child was refused: "ends at position 20, but had reached 317". So was that child of a cluster that 0.3 had once recovered this way.
If the parent's objects stayed lost, `accept-loss` named the whole child as short.

**Cause.** A node that refuses a parent stores the furthest descendant's position as the parent's mark. N492's fix handed every mark beyond a split to all the children.

**Fix.** Only a witness's mark for a log that has gone on is handed down. Its key now ends in `-ahead`, which 0.3 reads as a plain mark.

**Rejected.** Telling the two kinds by their distance from the split: a busy child gets a million positions further too. Asking whether some descendant has reached the mark: that needs every descendant's log.

**Cost.** None.

**Test.** Both cases of `test_a_child_owes_nothing_that_its_parent_was_refused_for_on_a_siblings_evidence` failed before.
