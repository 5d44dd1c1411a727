# A restored table lacked its base table, in the simulator only

## What was seen

One seed failed `BatchesAreAtomic`: a restored table held a stream's last batch, and none before it. The first guesses were the order in which a backup reads a table's
tablets, and a delete. A dump of the restored table ruled both out: its base table had no files at all.

## The cause

1. One run of a restore stalled, and a second finished from the same backup.
2. A newer backup ended, and deleted a file that only the old one needed.
3. The first run went on, found that file lost, and stored a version without it. It would never have finished, since the second had.
4. The toy lake named a copied version by its original's key alone, so that upload replaced the finished cluster's.

The real lake puts the checksum of the new bytes into the key of each manifest, list and version, so it cannot do this. The port's contract did not say that it must.

## The fix

The contract says so now, and the toy lake follows it. The same seed then made the same two uploads at the same instants, under two keys, and passed. No check was changed.
