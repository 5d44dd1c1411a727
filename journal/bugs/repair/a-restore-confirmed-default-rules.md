# A table's restore stored three versions that changed nothing

**Found by** CI: `test_a_restore_writes_no_version_for_each_schema_that_the_table_has_had` allows four metadata files, and counted five. It cost only requests, and no release had it.

**Cause.** A restore set the sort order, `allow-replace` and `gain-columns` whatever their values. That is free only if a change to the present value stores nothing.
But a node stores such a change too, so that a late copy of an older change cannot undo it. The nodes' audit log showed the three calls, each raising the revision.

**Fix.** The restore sends only the rules that differ from the new table's. Nothing older can be on its way to a table that this run has just created. The test is unchanged.
