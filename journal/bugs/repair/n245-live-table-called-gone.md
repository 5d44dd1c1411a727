# `accept-loss` called a whole table gone

**Found by** an independent model-run test of the operator's tools (N245).

**How it showed.** A table was dropped and made again, and another shard lost both. The command said that it was gone with all its rows, though it had them all.

**Cause.** The dropped table's leftover tablet put their common name among the vanished.

**Fix.** A tablet whose home has its tombstone is removed without that.

**Test.** `test_a_lost_removal_of_a_tablet_costs_neither_its_home_nor_the_next_table_anything` failed before.
