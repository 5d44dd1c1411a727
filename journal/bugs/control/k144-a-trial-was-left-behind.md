# K144: a trial's zeros stayed in a table's folder

**Found by** the simulator, at seed 9303951, as a breach of `OnlyLiveDataRemains`.

**Cause.** A node whose uploads failed asked a peer to try one. The peer wrote its 16 zeros, and was frozen before it deleted them. The asker deleted only what it had tried itself,
and a sweep comes only once the shard's epoch has ended.

**Fix.** The asker also deletes the trial if the peer does not confirm it.

**Test.** `HandicapTest.aTrialIsDeletedThoughThePeerThatWroteItNeverAnswers` failed before. Other changes had meanwhile given the seed another history, which passes anyway.
So I applied this fix alone to the code on which it failed. There the asker deletes that object, and the seed passes.

**Cost.** A few DELETEs after an unanswered trial.
