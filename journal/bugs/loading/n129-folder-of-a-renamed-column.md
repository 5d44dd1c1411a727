# A folder under a column's former name loaded nulls (N129)

Found by an independent model-run test of the command line. After `dt` was renamed, `dt=2026-01-06/part-0.csv` loaded with exit 0 and no date.

**Cause.** Folders were matched against the current schema alone, and one that names no column is ignored.

**Fix.** A load knows the table's history. A row is refused if it lacks a column for which its path has only a folder under a former name.
The folder of a dropped column is still ignored with a note, since no column is left null by that. Tables do not gain columns from folders, because any part of a path may look like one.

**Test.** `test_a_folder_under_a_former_name_is_refused` in `test_shell_jobs.py`, which fails on 0.3.0.
