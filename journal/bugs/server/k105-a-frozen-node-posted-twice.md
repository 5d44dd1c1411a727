# A node that froze between two tries could store a post twice

**Found by** a model's reading of the code (K105). A test on real processes did not hit it, and the simulator does.

**Cause.** A post without a key is remembered for five minutes, but nothing stopped a node from sending its own copy after that. The same held for a key after `key-retention`.

**Fix.** The node dates each post in the call's unused `offset`. The tablet answers `commit_forgotten` once that date is within a minute of being forgotten. An owner of 0.3.0 ignores the date.

**Test.** `PostsTest.aCopyThatAFrozenNodeSendsAfterItsKeyIsForgottenStoresNothing`.
