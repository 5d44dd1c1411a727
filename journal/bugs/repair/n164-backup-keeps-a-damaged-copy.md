# A backup exited with 0 though one of its copies was damaged

**Found by** an independent model-run test of repeated requests (N164).

**How it showed.** A data file in the backup was cut short, or had one byte changed. The next backup succeeded, and a restore from it failed.

**Cause.** A run took a listed key for a sound copy.

**Fix.** A run reads each copy that it keeps, checks it as it would the cluster's object, and replaces it if it fails. All kinds of object now go through one method, `Copier.read`.

**Test.** `test_a_backup_replaces_each_of_its_copies_that_is_damaged` damages every copy in both ways. It failed before.

**Rejected.** Comparing listed sizes, which misses a changed byte. Checking a share in each run, after which success would mean little.

**Cost.** Each run reads the whole backup, so its time grows with the data and not with the change. That was not measured. `--trust-copies` gives the former speed and the former blindness, so it is off.

**Also.** A run that woke after a later one had finished could take a freed number and exit with 0. It now exits with 75 (`BackupTest`).
