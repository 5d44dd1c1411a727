# N484: A post with a date far in the future kept its key for good

**Found by** an independent model-run test of the fixes to the nodes. N365's fix caused it.

**Cause.** Only the forwarding node bounded a post's date, and a raw call passes that by.

**Fix.** The owner counts a date as at most two hours ahead.

**Test.** `PostsTest.aDateFarInTheFutureDoesNotKeepAKeyForEver`. The finder's script wants the key gone within 70 s, which would undo N365's fix, so it still reports the key.
