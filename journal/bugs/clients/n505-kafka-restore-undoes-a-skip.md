# N505: After a restore, the Kafka sink stored records that an operator had skipped

**Found by** an independent model-run test of the connectors' fixes.

A backup is made at offset 10, and an operator later skips 20 to 69. After a restore, the sink stores all fifty by itself.

**Cause.** It read again from the restored cursor. Setting an offset erases the commit before it, so nothing says where the skip began.

**Fix.** A record between a restored cursor and the operator's offset stops the task, as one before a commit of 0.3 does. The error says how to store those records or leave them out.

**Test.** `SinkTest.aRestoreToBeforeASkipStopsEveryTaskUntilTheOffsetIsSet` failed before.

**Cost.** The operator has to choose for the whole range, which may hold both lost and skipped records.
