# `table locations` and `manifest --store` read a log that was known to be short

Found by an independent model-run test of the operator's tools.

**How it showed.** They gave a version of 5 rows, with exit 0, where a checkpoint had confirmed 10.

**Cause.** `StoredCluster` asked no `Witness`.

**Fix.** It compares each log with the heartbeats, marks and trash, and names one that falls short. `table locations` still lists the other shards' tables.

**Test.** `SalvageTest`.
