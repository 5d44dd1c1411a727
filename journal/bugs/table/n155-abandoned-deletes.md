# N155: abandoned deletes with long filters worked on

**Found by** an independent model-run test of the guards.

**How it showed.** Four deletes of 20,000 two-column keys were given up. A delete of two rows in another namespace then had no answer in 30 s.

**Cause.** A removal was asked whether it was still wanted only before and after a round. One row group with such a filter takes minutes.

**Fix.** `RowFinder` works in steps of 16 million comparisons, and a round fails at the first step for which its job is not wanted.

**Test.** `RemovalTest.aLongFilterCanBeStoppedInsideARowGroup` failed before. It covers the steps. That a node stops at one was seen only by the finder's script.

**Left.** Long deletes that are still wanted do hold the removals' workers. A replacement's check of its own rows takes steps too, but is not stopped.

**Cost.** None was measured.
