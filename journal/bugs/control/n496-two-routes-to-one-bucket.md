# N496: Nodes that reached one bucket by two host names were refused

**Found by** an independent model-run test of the fixes of X37, K107 and K109. No release had it.

**How it showed.** The second node exited with "is a copy, or has moved". With `bucket-moved` it started, and then the first could not.

**Cause.** The fix of [K109](k109-mix-of-original-and-copy.md) took another spelling of an endpoint for another store.

**Fix.** Before refusing, a node or command watches the doubted bucket for 15 seconds. If a node of the other buckets beats there, [and reads what is written there](n652-live-replica-passes-for-a-route.md), it is the bucket in use, and a node records the route for good.
Writing through one route and reading through the other was rejected, since a node may be unable to reach another zone's gateway.

**Cost.** The refusal of a real mix takes 15 seconds. A route that no node has used is still refused while no node runs, since it then looks exactly like a current copy.

No safe cure was found for that. Reading cannot tell the two apart, and a write would have to be read back by the known route, of which only a hash is kept and which may be out of reach.
Admitting only the commands that read was rejected too: a backup from a stale copy would replace a good one.

**Tests.** `test_witnesses.py`. The stopped cluster is an expected failure in `test_known_copies.py`.
