# An empty batch at an outdated offset was acknowledged without its cursor

**Found by** an independent model-run test of repeats (N166). The next open gave the older cursor.

**Cause.** Any empty batch before the saved cursor's place was taken for a confirmed repeat.

**Fix.** See [the rule for repeats](../../decisions/shard/one-rule-for-repeats.md). It is confirmed only if its cursor is the saved one, or the shard remembers that very batch. The same holds for a repeat of rows with another cursor.

**Test.** `RepeatsTest.aCursorAtAnOutdatedOffsetIsAcknowledgedOnlyIfItWasSaved`.
