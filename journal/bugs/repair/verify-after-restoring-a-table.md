# `verify` called a cluster unsound after `restore --table`

**How it showed.** The fixture of format 3's features has a restored table. `verify` exited with 1: "holds 3 rows, but its streams have acknowledged 5". No row was missing.

**Cause.** `verify` adds up a table's offsets and its transactions' rows. A restored table takes over the old one's, and its `restore-…` transaction counts the same rows again.

**Fix.** Such a table must hold the rows of that transaction, and its offsets are not compared. Leaving out only the transaction would not do,
since the old offsets also count rows that were removed before the backup. `test_features_fixture.py` fails without the fix.

**What is left.** For a restored table, `verify` no longer notices from counts alone that later rows are missing. It still checks every object.
Deleting the transaction can bring the false alarm back, if the old table had removed rows. An exact check needs a stored count, and so a new level.
