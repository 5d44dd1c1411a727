# N284: After `restore --table`, a part can be committed twice

**Found by** an independent model-run test of the fixes of repeats.

**How it showed.** A hand-made client staged a part again under its old id in the restored table, and a second commit doubled its rows. A late copy cannot do that, since the table has a new id.

**Cause.** The call that hands over streams and keys has no field for committed batches.

**Fix.** The call and its record have that field from level 4. The batches count as committed at the time of the restore.

**Test.** `test_restored_writers.py`, which was an expected failure.
