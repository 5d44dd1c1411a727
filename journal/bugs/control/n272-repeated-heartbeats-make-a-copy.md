# N272: Heartbeats that land twice can still make a starting node call a bucket a copy

**Found by** an independent model-run test of [N152's fix](n152-late-heartbeats-make-a-copy.md). **It is still open.**

**How it showed.** A node exited with "is a copy" if heartbeats that had succeeded landed again after its stop, or if it was restarted twice while late ones were landing. A start succeeds once they have all landed.

**Cause.** A stopping node keeps its heartbeats only if its own process saw a write fail.

**Not tried.** With several buckets a node could always leave a heartbeat that says it has left. Peers, the level and `status` would all have to learn that state, and 0.3 would count it as dead.

**Test.** The second case of the late heartbeats in `test_heartbeats.py`, which is expected to fail.
