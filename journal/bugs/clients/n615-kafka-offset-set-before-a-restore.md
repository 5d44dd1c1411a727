# N615: The Kafka sink takes an offset that was set before a restore for the operator's answer to it

The random test `SinkTest.aRestoreAmongResetsLosesNoRowInSilence` found it, in one run of 40.

An operator sets the offsets. Before a table gets another record, it is restored. The task goes on, and the records that the table lost before that offset stay in a gap. A reset stores them.

**Fixed in part.** A task that starts at a set offset now reads its table's cursor at once, and lists it in its commits. So a restore after that task has committed stops the next one.
`aRestoreAfterATaskHasRunFromASetOffsetStopsEveryTaskUntilItIsSetAgain` failed before. It is open if no task committed in between, or if a field or a transform names the table, which is then unknown before its record.

**Cause of the rest.** Setting the offsets after a restore is the documented way to leave those records out. Both orders leave the same commit and the same cursor, so no sink can tell them apart.

**Weighed.** The [stamp](../../decisions/clients/kafka-cursors-are-stamped.md) could stop the task in both. An operator who meant to go on would then have to set the offsets once more for each table and partition.

**Test.** `SinkTest.anOffsetThatWasSetBeforeARestoreAcceptsNoLoss` is expected to fail. It cannot pass together with `anOffsetThatAnOperatorHasSetHoldsThroughRestarts`.
