# Other rows under a part's used index were acknowledged and dropped

**Found by** an independent model-run test of repeats (N169). Of 35 acknowledged rows, the commit stored 10.

**Cause.** A staged batch was known only by its part and index, both in the log and while its files were being made.

**Fix.** See [the rule for repeats](../../decisions/shard/one-rule-for-repeats.md). Row counts are compared, and from level 4 digests too. A copy joins one that is under way only if its bytes are the same.

**Test.** `RepeatedCommitsTest.otherRowsAtAPartsUsedIndexAreRefused`.

**Cost.** Before level 4, a true repeat through `/v1/calls` gets `commit_forgotten`.
