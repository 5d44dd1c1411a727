# X43: A backup could hold a job's output without its input

**Found by** a review of the manual's promises.

**Cause.** Tables are read one shard after another. A job could take in later rows of a table that had been read, and commit to one that had not. The restore named the job, and an operator had to wind it back.

**Fix.** The backup compares cursors with positions, as the restore does, and reads each input again that is behind. That may put the input's own cursors ahead, so it repeats, at most ten times.
The earlier entries are listed as superseded in the run's result. Rewriting their parts was rejected, since a late copy of the first write could undo that.

**Test.** `test_a_jobs_input_is_read_again_if_its_output_is_further_on`.

**Cost.** Another reading of those inputs' logs. Release 0.3 cannot read a backup with superseded entries.

**Left.** A restore straight from a running cluster, jobs that feed each other in a circle, and an input that was created during the run can still leave a cursor ahead. The restore names each. `test_known_recoveries.py` has the last as an expected failure.
After an accepted loss a delete's rows may be back. No fix is possible, since the lost objects were the only record of the delete.
