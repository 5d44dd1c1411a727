# N822: After a restore to before an unclean election, the Kafka sink missed the records that had reused offsets

**Found by** an independent model-run test of the connectors, by reading. It was shown with the real sink and node, and an imitated broker.

**How it showed.** A backup has the cursor `5@0`. A new leader has only two records, and the sink stores its offsets 2 and 3. After the restore those two rows are missing, and the task runs on.

**Cause.** A commit lists each table's offset without its epoch. The restored 5 is not below the listed 4. Where it was below, the sink went back only to 5.

**Fix.** If a cursor has come through a restore or an accepted loss, and the sink has since passed a later leader's record, it reads the partition from its start. Epochs then tell which records are new.

**Rejected.** Listing epochs too. 200 tables already fill a commit.

**Tests.** `SinkTest.aRestoreToBeforeAnUncleanElectionLosesNoRecordThatReusedAnOffset` failed before. `aRestoreToBeforeACleanElectionDoublesNothingAndUndoesNoSkip` guards the common case.

**Later.** [N874](n874-kafka-restore-rereads-a-skipped-record.md) spared a clean election that reading, and [N876](n876-kafka-kill-in-the-refill.md) made it safe from a kill.

**Cost.** An unclean election costs one reading of the partition after a restore. If Kafka has also deleted such records, their loss can still go unseen.
