# N481: Some true repeats were refused across the rise to level 4

**Found by** an independent model-run test of the fixes to the nodes. N364's fix caused it.

**How it showed.** A keyed post with text was stored at level 3, and repeated at level 4 after a rename. It got `key_reused`, whose advice would have doubled its rows.

**Cause.** Such a repeat is sent in its first schema. With a digest that does not match, that gets `schema_conflict`, which was not among the refusals that lead to a second try with the older digest.

**Fix.** It is now.

**Test.** `test_repeats_are_confirmed_across_the_rise_to_level_4` has the rename.

**Left.** Across the rise, a stream's earlier batch whose first row has no text gets `commit_forgotten`, which a case of `test_known_repeats.py` shows. Trying every unproven batch twice would double a library's repeats after each takeover.
And a repeat that joins a batch from before the rise to one from after it gets `offset_overlap`.
