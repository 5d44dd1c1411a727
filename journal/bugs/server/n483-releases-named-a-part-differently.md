# N483: During an upgrade, a replacement's repeat was told that it was not stored

**Found by** an independent model-run test of the fixes to the nodes. N361's fix caused it.

**How it showed.** On a table that had had a float widened, an HTTP replacement was repeated through a node of the other release, and got `commit_conflict`.

**Cause.** The two releases gave its part different ids, and before level 4 a commit is known only by those.

**Fix.** The new ids begin at level 4. Until then N361 can still show.

**Test.** `test_a_replacement_is_repeated_through_a_node_of_the_other_release`.
