# A burst of checkpoints of sparse, partitioned tables ran a node out of memory

**Found by** an independent model-run test of the core.

**How it showed.** 64 tables of 500 optional columns held 56 MB of mostly null rows, in 200 partitions each. Checkpointed at once, they
ended a node of 2 GiB, and again after each restart, which queued the same passes.

**Cause.** A pass was charged its logged size, in which a null is one bit. `BlockJoiner` keeps rows of many partitions decoded from
step to step, at some 60 times that size, and only the count of workers limited how many passes did.
[Scans](../lake/n41-scans-of-sparse-rows.md) had the same mistake.

**Fix.** Once a piece is fetched, its slots are counted. If it would grow more than fourfold, it waits for that much `DecodingMemory`,
and gives it back when its last file is made. Each bucket has its own, since a pass keeps its rows while it waits for uploads.

Charging the pool for rows times columns before the pass starts was rejected. The manifest does not know how long lists are, and
assuming the worst would slow every table that has one.

**The same mistake elsewhere.** Packing decodes a run on each core at once, and now takes such memory too. That is from reading the
code: one try to make packing alone end a node showed nothing, since no pack had been written when it ended. Maintenance, also by
reading, runs two rounds at a time, on batches that are measured in memory, and is unchanged.

**Test.** `test_a_burst_of_checkpoints_of_sparse_rows_in_many_partitions` in `proof/acceptance/test_memory.py`, with columns and with
lists. Without the fix the node dies in both. On three nodes it survived, so the test runs one. `DecodingMemoryTest` covers the turns,
and `PackWriterTest` that packing waits for its turn.

**Cost.** Passes of sparse rows run a few at a time, or singly on a small heap, and keep their workers while they wait. They may hold
a further quarter of `row-memory`, or an eighth for each of several buckets, and packing an eighth. Logged batches of tables with
lists are walked once more, to count their slots.
