# N365: One post was still stored twice when its copy came late

**Found by** an independent model-run test of the core. It is what K105's fix missed.

**How it showed.** A forwarding node's first copy was held up until the post's key had been forgotten, and was stored again. That took either a `key-retention` under four minutes, or a forwarding node with a fast clock.

**Cause.** A key was forgotten by one time, and a late copy refused by another. The refusal never came sooner than four minutes, and went by the sender's date while the key went by the owner's.

**Fix.** Both use the same length of time, and a key is kept from the later of the two dates. A sender's own clock may put its date at most an hour ahead of the store's, or a clock that is years fast would fill a tablet with keys.

**Test.** Three new cases of `PostsTest.aCopyThatAFrozenNodeSendsAfterItsKeyIsForgottenStoresNothing` failed first. The test had waited 330 s, and so jumped over the gap. It now sends the copy as soon as the key has gone.

**Cost.** Keys of posts through a fast node stay up to an hour longer. A post that waits for four fifths of a very short `key-retention` gets `commit_forgotten`.
