# A backup exited with 0 though a dropped table's copies were damaged

**Found by** an independent model-run test of the operator's tools, by reading the code. It was the rest of [N495](n495-lost-index-of-a-dropped-table.md).

**Cause.** A run carried a dropped table's index entry over, and read none of its objects.

**Fix.** It copies such tables as it does live ones, with the backup itself as the source. So every object meets the same check, and where a live table's copy would be replaced, the run fails and names the copy.
`--trust-copies` still notices one that is missing.

**Cost.** A run reads the dropped tables too. One bad copy stops all backups to that prefix until it is put back, or `--keep-dropped 0s` gives up the dropped tables.

**Tests.** `test_a_backup_checks_its_copies_of_a_dropped_table` failed before, for the one kind of file that was tried. Four of five simulated backups now keep dropped tables, through kills and late deletions.
