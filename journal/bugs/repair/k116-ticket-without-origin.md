# K116: A ticket without its origin succeeded without its rows

**Found by** an independent model-run test, as what was left of [N6](n6-tokens-and-tickets-after-a-restore.md).

**Cause.** A log that was wound back seals the same generations again. Only the origin tells the histories apart, and it was optional for the sake of 0.1.

**Fix.** The home answers `bad_ticket` without one. Nodes of 0.3.0 give it with every seal, and both of that release's clients send it back.

**Test.** `test_a_ticket_without_its_origin_is_refused_by_a_bucket_that_was_wound_back_unnoticed`, which was an expected failure.

**Cost.** Clients of 0.1 cannot wait for a checkpoint. Nor can a hand-made one that drops the origin, as the history check's own did.
