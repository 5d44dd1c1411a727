# `accept-loss` wound back a sound shard

**Found by** an independent model-run test of the operator's tools (N244).

**How it showed.** A shard lost the removal of a dropped table's tablet. The command also counted the home's shard as short, fenced its writers and forgot its staged parts.

**Cause.** A tablet without a home was taken as proof that the home had lost a creation.

**Fix.** If the home has the table's tombstone, it is the tablet's shard that is behind.

**Test.** `test_a_lost_removal_of_a_tablet_costs_neither_its_home_nor_the_next_table_anything` failed before.
