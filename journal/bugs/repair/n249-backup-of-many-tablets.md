# A backup of a busy table of many tablets runs out of memory

**Found by** an independent model-run test of the operator's tools (N249).

**How it showed.** A table of 64 tablets took 200,000 rows a second. On a machine of 2 GiB, 2 of 11 backups ran out of memory.

**Cause.** A table's tablets are read together, so the logged rows of all its shards are in memory at once, and then their packs too.

**Not fixed.** Packing each shard as it is read is not enough, since the logs must be followed until the readings fit, and a followed log keeps its rows. Moving those to a file would change the state that nodes use. Neither was tried.

**Test.** `test_known_restores.py` has it as an expected failure.
