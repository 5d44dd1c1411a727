# N116: On Flink 1.20.2, a bounded job finished without the rows that followed a savepoint

An independent model-run test of the connectors took a savepoint of a job that had no checkpoints. The job finished, with a fifth of its rows.

**Cause.** Each commit carried its checkpoint's id as Flink's label. At the end of the input, 1.20.2 commits only labels up to one past the last *completed* checkpoint, and such a savepoint never counts as one (FLINK-38370).
By its source, 2.1.0 does the same.

**Fix.** Without checkpoints, labels are negative, so every release finds them due. Refusing those releases would have stopped jobs that work, and missed vendors' builds.

**Test.** `test_flink.py::test_a_job_without_checkpoints_stores_the_rows_that_follow_its_savepoints` runs the real 1.20.2. It stored 1 row of 10,000 before the fix.
