# N341: A running Kafka task still fills the renamed column after another takes its name

**Found by** an independent model-run test of the connectors' fixes. **It is open.**

Release 0.3.0 has it too. While a task runs, `price` is renamed to `old_price` and a new `price` is added. Later prices go to `old_price` until a restart, with no error. The Kafka page says that they go to the new column.

**Cause.** [N303's fix](n303-kafka-readded-column.md) checks only names that the task knows to be former ones. This task has not seen the rename, since every record fits its schema.

**Fix to try.** Read each table once for each flush, and read the records again if `movedName` gives a name for the stream's schema. Or restore the page's advice to restart the connector.

**Test.** `SinkTest.aNameGoesToTheColumnThatTakesItThoughTheRenameCameWhileTheTaskRan` is expected to fail.
