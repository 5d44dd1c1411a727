# N402: A node that started without the first bucket fell back to level 3

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After an upgrade, a node was restarted while the first bucket was down. Commits of parts to a table in the second bucket then hung, with "a log object needs level 4".

**Cause.** Such a node starts from the second bucket's copy of the cluster's record. Nodes wrote that copy as they had read it at their own start, so it rose only at some later restart.

**Fix.** Each node writes the copy again within three seconds of learning a higher level.

**Test.** `LevelTest.theCopyThatNodesStartFromWithoutTheFirstBucketRisesToo` failed first.

**Cost.** One small write for each node and upgrade.
