# `verify` called a cluster unsound after `restore --table`

**How it showed.** The fixture of format 3's features has a restored table. `verify` exited with 1: "holds 3 rows, but its streams have acknowledged 5". No row was missing.

**Cause.** `verify` adds up a table's offsets and its transactions' rows. A restored table takes over the old one's, and its `restore-…` transaction counts the same rows again.

**Fix.** Such a table must hold the rows of that transaction, and its offsets are not compared. Leaving out only the transaction would not do,
since the old offsets also count rows that were removed before the backup. `test_features_fixture.py` fails without the fix.

**That blinded it,** since it no longer noticed from counts that later rows were missing. So the transaction's cursor now says how many rows the table's writers had counted
before the commit, and `verify` takes that many off. A restored table is then checked as exactly as any other, through further backups and restores too (`DamageTest`, `test_one_table.py`).
The count is asked of the new table, since a killed run may have left it streams that a newer backup lacks. A restore that was killed and not repeated is now reported, as its offsets do count rows that are missing.

A stored count in each tablet would also survive the deletion of that transaction, which can bring the false alarm back if the old table had removed rows. It would change snapshots and backups, and was not built.
