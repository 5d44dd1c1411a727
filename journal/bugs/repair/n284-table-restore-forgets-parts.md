# N284: After `restore --table`, a part can be committed twice

**Found by** an independent model-run test of the fixes of repeats. **It is still open.**

**How it showed.** A hand-made client staged a part again under its old id in the restored table, and a second commit doubled its rows. A late copy cannot do that, since the table has a new id.

**Cause.** The call that hands over streams and keys has no field for committed batches.

**Not tried.** Adding that field.

**Test.** A case of `test_known_repeats.py`, which is expected to fail.
