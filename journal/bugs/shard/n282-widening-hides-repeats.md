# N282: After a float is widened, a true repeat is not confirmed

**Found by** an independent model-run test of the fixes of repeats.

**How it showed.** A stream's recent batch, and a committed part's, got `commit_forgotten` when sent again unchanged. Nothing is lost. Release 0.3 acknowledged them, as it did other rows.

**Cause.** A repeat was read again only in the schema of the stream's first row or last batch.

**Fix, in part.** A shard remembers the schema of each stream's recent batches, and reads a repeat in that.

**Test.** `test_a_recent_batch_is_confirmed_after_a_float_is_widened` failed first.

**Left.** A committed part's batch keeps no schema, which would take one more stored field. `DrawnRepeatsTest` has that as an expected failure.
