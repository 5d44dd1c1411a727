# N586: After its `runs/` entry was lost, a backup succeeded and restored only some tables

**Found by** an independent model-run test of the operator's tools. No release had it.

**Cause.** A prefix without entries passed for a new one, so runs were numbered from 1 again. The one that reached the old number took the old run's notes, and so its count of parts, for its own.
The first also gave up the dropped tables, and skipped the checks against what the last backup had read.

**Fix.** A run refuses a prefix that has an index and no entry. Notes count only if they carry their run's id, since a run of 0.3 still starts the numbers again.

**Cost.** After that loss the operator must put the entry back, or take another prefix.

**Test.** `test_a_backup_whose_last_run_is_lost_does_not_start_its_numbers_again` failed before. The check of the id has no test.
