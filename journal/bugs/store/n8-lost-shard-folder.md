# N8: A shard whose folder was lost was served as new

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After a clean stop `shards/000/` was deleted. The cluster started healthy without that shard's tables, and `verify` then called
their files orphans.

**Cause.** A stopping node turns its heartbeat into marks, and those lay inside the folder that they vouch for.

**Fix.** Each mark is also stored under `mirrors/<n>/marks/` in the first two buckets, and a shard gets one when it is first served. The old key is still
written, for nodes of the last release. Stores from before this have no such copies, so a takeover that finds a log empty also looks for uploads
of a later epoch and for a child's snapshot, replays again, and refuses.

The same evidence could be lost in two more ways. A stopping node deleted its heartbeat even if its marks were not stored in time, and a starting one
overwrote the last run's. Each now happens only once the marks are stored.

**What cannot be done.** A store that no node of this release has served, whose lost shard had no uploads and no split, holds no evidence of the loss.

**Tests.** Three cases of `SpareEvidenceTest`, and `test_evidence.py`, which goes on through `accept-loss`. The script passes.

**Cost.** A takeover lists up to two more folders, beside its replay. The first of a new shard, or of a split's child, lists two more after it.
