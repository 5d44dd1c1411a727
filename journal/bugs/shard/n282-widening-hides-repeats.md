# N282: After a float is widened, a true repeat is not confirmed

**Found by** an independent model-run test of the fixes of repeats.

**How it showed.** A stream's recent batch, and a committed part's, got `commit_forgotten` when sent again unchanged. Nothing is lost. Release 0.3 acknowledged them, as it did other rows.

**Cause.** A repeat was read again only in the schema of the stream's first row or last batch.

**Fix.** A shard remembers the schema of each stream's recent batches, and reads a repeat in that. A committed part's batch keeps its schema in a new optional field, `schema_id`.

**Test.** `test_a_recent_batch_is_confirmed_after_a_float_is_widened` failed first. `DrawnRepeatsTest.aCommittedPartIsConfirmedAfterAFloatIsWidened` was the expected failure, and the drawn stories no longer excuse that case.

**Rejected.** Reading the repeat in every earlier schema needs no field. But it would confirm other rows that merely round to the stored ones.

**Cost.** About 11 bytes in a snapshot for each remembered batch. From level 5 `restore --table` carries the field too, in `adopted-batch`, which `test_a_restored_table_confirms_a_committed_batch_though_a_float_has_been_widened` holds. Until then such a repeat got `commit_forgotten` there.
