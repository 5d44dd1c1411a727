# N581: An idle restored table kept an erasure's filter for ever

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A replacement erased a customer, and the cluster was restored within `history`. The new table's properties named the customer long after the old one's had stopped.

**Cause.** The copy kept the properties, but its pointer lacked the time of the purge, so no maintenance woke for it.

**Fix.** The copy takes that time from its properties.

**Left.** A table that was restored earlier keeps the filter until it is next written to.

**Test.** `test_a_restored_table_forgets_a_replacements_filter_though_it_is_idle` failed before.
