# N341: A running Kafka task still fills the renamed column after another takes its name

**Found by** an independent model-run test of the connectors' fixes.

Release 0.3.0 has it too. While a task runs, `price` is renamed to `old_price` and a new `price` is added. Later prices go to `old_price` until a restart, with no error. The Kafka page says that they go to the new column.

**Cause.** [N303's fix](n303-kafka-readded-column.md) checks only names that the task knows to be former ones. This task has not seen the rename, since every record fits its schema.

**Fix.** Before it sends any rows, the sink reads their table. If any name that it knew has passed to another column, it reads those records again. That replaces the list of former names that it had met.

**Tests.** `SinkTest.aNameGoesToTheColumnThatTakesItThoughTheRenameCameWhileTheTaskRan` failed before.

**Cost.** One more call for each stream and flush. The calls run side by side, and were not measured.
