# After `accept-loss`, a backup deleted the only copy of the lost rows

**Found by** an independent model-run test of the operator's tools (N138).

**How it showed.** A home lost the record that had published another tablet's rows. The backup had those rows, and refused to run until the loss was accepted. Then it replaced them with an empty table.

**Cause.** A run asked only whether each log had passed through the state that the last run read. Later positions can take older rows with them.

**Fix.** A run refuses if a loss was accepted after that state. Each shard's history of claims already has a link for the repair, whose hash follows from the incarnation. So no new field is needed, and it works on what 0.3.0 backed up.

**Test.** `test_no_backup_replaces_one_from_before_an_accepted_loss` failed before.

**Rejected.** Refusing only while a table has stopped streams, which operators delete. Comparing the incarnation with the backup's time, which rests on two machines' clocks.

**Cost.** Every accepted loss of log positions needs a new prefix and a full copy, even one that took no backed-up row.
