# After a loss that only another shard showed, new rows vanished and a live file was deleted

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A tablet's log lost a merge that the table's home had published, within a heartbeat of the node's death. `verify` said so, but `accept-loss` found nothing to do, and `--restored` refused.
Nodes then acknowledged rows that no scan or checkpoint held, and swept the published file. If the home lost its end instead, the commands met the same dead end, and scans failed.

**Cause.** A log counted as short only by its positions, and nothing outside it had recorded those. The tablet gave the published generation to new rows, and its ledger called the file an orphan.

**Fix.**

- An owner stores a mark of its position before it offers a merge. A log that has lost anything which a home published is therefore refused like any short log, and nothing of it is swept.
- `accept-loss` counts a log as one position short if another shard's tablet shows that it lacks a merge, a version, a tablet or a table. That also covers what earlier releases wrote.

**Rejected.** Asking each home after a takeover. Appends would have to wait for the answer, and so for another shard.

**A wrong first version** sent each mark as work that nobody waits for, and to every folder whether or not that had taken the last. A model-run test of it found checkpoints 5 s slower beside a busy namespace,
and up to 1,000 marks landing together when a hung bucket returned. A mark is now due at once, and each folder is sent one at a time. `OfferMarksTest` failed before that, and only the finder's case shows the due time.

**Tests.** `test_a_tablet_that_has_lost_what_its_home_published_is_refused_though_no_heartbeat_shows_it` and the two cases of `SalvageTest` that end in `HasLostItsEnd` failed before. The finder's script passes in its three forms.

**Cost.** A checkpoint of a table with several tablets waits for one more write. Each mark takes a write, a listing and a deletion in two or three folders, and a shard's offers that come together share one. This was not measured.

**Left.** A home stores no mark for a version. If it loses one that nothing else shows, it is served, and the table's scans and checkpoints fail until `accept-loss` is run.
A shard that loses only the making of an empty tablet is not counted as short, so `verify` goes on naming that table, which cannot be used. `SalvageTest` has that as an expected failure.
