# N481: Some true repeats were refused across the rise to level 4

**Found by** an independent model-run test of the fixes to the nodes. N364's fix caused it.

**How it showed.** A keyed post with text was stored at level 3, and repeated at level 4 after a rename. It got `key_reused`, whose advice would have doubled its rows.

**Cause.** Such a repeat is sent in its first schema. With a digest that does not match, that gets `schema_conflict`, which was not among the refusals that lead to a second try with the older digest.

**Fix.** It is now.

**Test.** `test_repeats_are_confirmed_across_the_rise_to_level_4` has the rename.

**It showed again, and CI refused a commit for it.** The first fix left two cases open. A stream's earlier batch whose first row has no text got `commit_forgotten`, since its first row matched and nothing led to a second try.
And a repeat that joined a batch from before the rise to one from after it got `offset_overlap`, since each try matched only one end.
The first had an expected failure, and I took it for too rare to matter. But the upgrade's history run repeats batches all the time, and one of its 11,659 met the two seconds around the rise. It had passed twice before.
The lesson is that a known fault which a random test can reach is a flaky test.

**Second fix.** Any batch that is not recognised, whether as other rows or as unknown, is tried with each digest that its first copy may have. For a stream that includes one with an old first row and a new last row.
A match is proof, and rows count as others only if all digests differ.

**Second test.** `test_a_streams_batches_are_known_across_the_rise_to_level_4` failed first, in both cases.

**Cost.** A repeat that cannot be confirmed is logged up to three times, though it stores nothing. A library sends one only if a new owner has not replayed its first copy.

**Left.** A commit that ends in a row of nulls, made before the rise and repeated after it, gets `commit_forgotten`. That is the true answer: 0.3 stored nothing that tells how many such rows it had.

**A third case.** Of five more runs of the upgrade's history, one failed the same check. The first try was unknown, and a late open fenced the stream before the second, whose `stream_fenced` I threw away in favour of the first.
Now any later outcome stands, as if the batch had only arrived then, except that other rows never replace unknown ones. `LongLifeTest.aRepeatThatIsFencedBetweenItsTriesIsToldSo` holds the first try's write while another writer opens the stream. It fails with the earlier rule put back.
