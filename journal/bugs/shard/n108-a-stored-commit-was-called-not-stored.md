# After columns changed, a stored commit was told that it was not stored

**Found by** independent model-run tests of tables, clients and recorded histories (N108). A repeat got `commit_conflict` after a widening and a drop, and a replacement got `schema_conflict` after a name was reused. One that had brought a column could get `bad_rows`.

**Cause.** Digests from either side of a drop were compared as if they could be. Rows were also checked, or staged, before anyone asked whether their commit was stored.

**Fix.** See [the rule for repeats](../../decisions/shard/one-rule-for-repeats.md). If staging a commit's own rows is refused, the commit is sent all the same, and the refusal stands only after `no_such_part`.

**Test.** `RepeatedCommitsTest.aStoredCommitSucceedsAgainThroughAMigration` and `aStoredCommitSucceedsAgainThoughTheColumnThatItBroughtHasGone`.
