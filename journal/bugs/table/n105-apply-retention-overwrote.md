# `apply-retention` replaced a retention that a table got while the command waited

**Found by** an independent model-run test of recorded histories (N105). While the command waited at its question, a table's owner gave it a long retention. The command replaced it with the default, and rows were erased.

**Cause.** The node refused the change for its old revision, and the client sent it again with the new one, as in [N104](n104-a-retention-came-back.md).

**Fix.** A change is never sent with a newer revision. Java and Python leave out a table whose retention has changed since it was read, and the command names it.

**Test.** `RepeatedRulesTest.aDefaultIsNotAppliedToATableThatGotARetentionAfterThePlan`.
