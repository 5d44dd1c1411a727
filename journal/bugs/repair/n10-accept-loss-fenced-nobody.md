# N10: `accept-loss` fenced nobody, so an overlooked node lost rows in every shard

Found by an independent model-run test of the operator's tools.

**How it showed.** A node that was paused, or beat slowly, passed for stopped. It went on acknowledging below the snapshots that the
command had stored a million positions on, and after a restart each table had 4 of 24 rows.

**Cause.** A wait of seven seconds decided safety, and each owner's next position stayed free.

**Fix.** The command first *bars* every log: it writes a claim at the next position with put-if-absent, and moves on a position
if an owner was quicker. It works from a reading in which every log ends with its bar. An ordinary claim would not do:

1. The command claims position p.
2. The deposed node sees a claimant that is not running, claims p + 1, and acknowledges rows.
3. The command stores its snapshot, which hides them.

So the bar has an epoch that does not follow. Any replay stops there as at damage, with a message that names `accept-loss`, until the
snapshot covers it. A sound shard's snapshot is at the bar itself. A run that is killed leaves bars, which the next run finds and
finishes. The wait remains only to tell an operator early, and is skipped when no heartbeat is stored.

An owner whose log has lost objects may be beyond the bar. `Continuity` took any later snapshot as the reason for a missing
object, and now takes only one at or below the owner's position.

**Tests.** `test_accept_loss.py` pauses the nodes. `SalvageTest` races an owner against the bar, and kills the command at each of its
writes. The script now passes.

**Cost.** Every shard is shut from the first bar until the command ends, or until it is run again.
