# N272: Heartbeats that land twice can still make a starting node call a bucket a copy

**Found by** an independent model-run test of [N152's fix](n152-late-heartbeats-make-a-copy.md).

**How it showed.** A node exited with "is a copy" if heartbeats that had succeeded landed again after its stop, or if it was restarted twice while late ones were landing. A start succeeds once they have all landed.

**Cause.** A stopping node keeps its heartbeats only if its own process saw a write fail.

**Fix.** A node that stops, or that finds its last run's heartbeat, notes the end of that run in every bucket. A heartbeat beside such a note is no sign of life.
Only the note in the heartbeat's own bucket counts, since a node on a copy also notes the end of the original's run.

**Rejected.** A last heartbeat that says that the node has left. Peers, the level and `status` would all have to learn that state, and 0.3 would count it as dead.

**Cost.** With several buckets, one more write and listing in each when a node stops or restarts.

**Test.** The second case of the late heartbeats in `test_heartbeats.py`, which was an expected failure.
