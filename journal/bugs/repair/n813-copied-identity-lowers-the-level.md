# N813: Copying `identity` to a lost `cluster` took an upgraded cluster back to level 3

**Found by** an independent model-run reading of the manual's advice, and then reproduced.

**How it showed.** After the copy, release 0.3 no longer refused a cluster of level 4 for its level. By the code, nodes that started then also had N402's hanging commits, until they had raised the level again a minute later.

**Cause.** `identity` kept the level at which the cluster was first given one.

**Fix.** A node stores the first bucket's `identity` with the new level just before it raises `cluster`. The envelope stays at version 3, so nodes of 0.3 can read it if the second write never comes.

**Rejected.** Taking the level from the logs, since a node needs it before it reads any. A second spare object, since the advice would then depend on the cluster's age.

**Test.** `test_a_copy_of_the_identity_stands_in_for_an_upgraded_cluster_at_its_level` failed before.

**Cost.** One read and one write for each upgrade. Bucket policies must allow `identity` to be overwritten, as they do `cluster`.
