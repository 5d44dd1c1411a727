# After `accept-loss`, receipts had other columns than scans

**Found by** an independent model-run test of the operator's tools (N140).

**How it showed.** A home lost a drop and two renames. Scans had the new names, while receipts showed the dropped column, and one column's values under another's name.

**Cause.** Mending gave the home the later schemas that another tablet had. Nothing made a version of the base table with them.

**Fix.** The command stores that version itself, by the same code as a change of columns, before it stores the shards' states. So no node ever sees the two disagree. If the base table cannot be read, it is only marked for maintenance.

**Test.** `test_receipts_have_the_columns_that_only_another_tablet_remembered` failed before.

**Rejected.** A mark that makes nodes hold receipts back. It needs a stored field, and leaves `table locations` wrong.

**Cost.** A few uploads for each such table.

**The simulator** then failed at seed 279, since its archive of uploads saw only the nodes' requests. It now also takes what the command has stored.
