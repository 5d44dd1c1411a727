# N882: With `--trust-copies`, a damaged copy of a pack failed every run

**Found by** an independent model-run test of the fixes to backups.

**How it showed.** The backup's store damaged a pack's copy, and one of its two tables was merged. Each trusting run exited with 1, though the cluster had the pack.

**Cause.** The fix of N771 reads a copy to cut it, after the step that can replace a damaged one.

**Fix.** The copy of a pack that is only partly in use is never trusted.

**Test.** `test_a_trusting_run_replaces_a_damaged_pack_that_it_must_cut` failed before.

**Cost.** A trusting run reads such a copy twice.

**A second way.** A pack is also cut if its tables fall into two parts of the index, of 1,000 tables each. The first backup cuts such a pack and keeps no whole copy, so the fault needs a boundary that moves, as it does
when an earlier table is dropped. My first test added tables instead, and showed nothing: the index lists tables in the order of their creation. Working out the boundaries beforehand would still miss a table that is left out
while the batch is copied. So a run now trusts only a pack that is all one table's, and reads every shared one. In a busy cluster most of those are partly merged, and were read already; that was not measured.
`test_so_it_does_one_whose_tables_come_to_lie_in_two_parts_of_the_index` failed before, with "is not a Tidewater pack block object".
