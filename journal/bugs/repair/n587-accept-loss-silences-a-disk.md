# N587: `accept-loss` silenced a node's disk about a loss that it had never named

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Two logs lost their ends as the node died. The store showed one loss, and only the node's disk the other. After `accept-loss` the node started without a word, and a table that was never named lacked rows.

**Cause.** Every shard gets a new incarnation, and that excused every earlier landmark.

**Fix.** The command notes where each log ended that it took for whole. A node whose landmark lies beyond such a note marks the shard and exits, so the next run names its tables and deletes the note.
Noting the whole logs, and not the short ones, leaves the repairs of 0.3 excused. The mark now also goes beyond the newest snapshot, which a repair puts far ahead of the log.

**Cost.** Such a loss takes a second `accept-loss`. Each run leaves one empty object for each shard.

**A log that another node had carried on** was still excused at first, since it ended beyond the landmark. The claims outlast a repair, so any note of the shard, an ancestor or a descendant now counts if they show that the log lacks the landmark.

**Test.** `test_a_loss_that_was_accepted_in_one_shard_excuses_none_in_another` failed before, and its case with later rows until the second fix.
