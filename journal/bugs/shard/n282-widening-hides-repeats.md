# N282: After a float is widened, a true repeat is not confirmed

**Found by** an independent model-run test of the fixes of repeats. **It is still open.**

**How it showed.** A stream's recent batch, and a committed part's, got `commit_forgotten` when sent again unchanged. Nothing is lost. Release 0.3 acknowledged them, as it did other rows.

**Cause.** A repeat is read again only in the schema of the stream's first row or last batch.

**Not tried.** Reading it in the sender's own schema too.

**Test.** A case of `test_known_repeats.py`, which is expected to fail.
