# X43: A backup could hold a job's output without its input

**Found by** a review of the manual's promises.

**Cause.** Tables are read one shard after another. A job could take in later rows of a table that had been read, and commit to one that had not. The restore named the job, and an operator had to wind it back.

**Fix.** The backup compares cursors with positions, as the restore does, and reads each input again that is behind. That may put the input's own cursors ahead, so it repeats, at most ten times.
The earlier entries are listed as superseded in the run's result. Rewriting their parts was rejected, since a late copy of the first write could undo that.

**Test.** `test_a_jobs_input_is_read_again_if_its_output_is_further_on`.

**Cost.** Another reading of those inputs' logs. Release 0.3 cannot read a backup with superseded entries.

**A restore from a running cluster** now catches up by the same code, unless its source has lost something. What it first stored of such an input becomes garbage.
`test_a_restore_from_a_running_cluster_reads_a_jobs_input_again` failed before.

**An input that was made during the run** has a timeline that no copied table has. The run then reads every log again to find its table, and takes that in place of any earlier one of the name.
Both cases of `test_a_backup_holds_a_jobs_input_that_was_made_while_it_ran` failed before. A cursor on a table that is gone, or in another cluster, costs every run that second reading.

**Left.** Jobs that feed each other in a circle stay ahead if they commit between every two of the ten readings. The restore names them, and `test_known_recoveries.py` has that as an expected failure.
Reading all earlier inputs together was considered. It only narrows the gap, since several logs are never read at one instant, and a plain chain would no longer be sure to settle.
A sure fix must wind an output back to an earlier commit, whose rows a generation does not keep apart, or have the nodes hold commits back for the backup.

After an accepted loss a delete's rows may be back. No fix is possible, since the lost objects were the only record of the delete.
