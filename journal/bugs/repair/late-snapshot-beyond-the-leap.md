# A paused node's snapshot could land beyond a restored log

A lead from an independent model-run test of the cluster, reproduced on real processes.

**How it showed.** A snapshot from before a restore was stored after it, as a paused node's upload would be. It was the newest by its position, so the next replay began there and left out
everything since the restore. In the test the log after it had a hole, and the shard was refused.

**Cause.** `accept-loss` moved a log on by a million positions. A busy shard writes that many in about a day, and two restores of one backup moved it to the same place.

**Fix.** A log that is wound back also moves to at least 250 positions for each second since 2025 began. No log keeps up with that, so the lost part lies below, whatever its length and whichever restore it followed.
A replay asks for only the start of a hole, which can now be billions long.

**Test.** `test_a_snapshot_from_before_a_restore_hides_nothing_however_far_its_log_had_come`, which failed before.

**Left.** It trusts the clock of the machine that runs the command. If that is behind, the million is all that there is. So it is for about an hour after two runs in quick succession.
