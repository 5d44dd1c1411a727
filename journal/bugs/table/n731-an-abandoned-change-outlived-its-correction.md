# N731: An abandoned change of retention took effect after its correction had succeeded

**Found by** an independent model-run test of the core.

**How it showed.** While the store was slow, an admin mistyped a retention of 30 s, stopped the command, and set 30 days again. That succeeded at once. The 30 s was then committed, and removed every row.

**Cause.** A change goes on when its caller has gone. One that equals the present definition was answered without waiting for it.

**Fix.** A table's changes first took turns at its home, which [wedged a busy table](../server/n901-changes-that-took-turns-wedged-a-table.md). Now one that overlaps earlier ones is worked out again after them. The correction so waits, and then gets `commit_forgotten` if the first was made, as any other value did. This holds for every rule. A namespace's change already waited, since it is only a log record.

**Test.** `CorrectedRulesTest.theCorrectionDoesNotSucceedWhileTheMistakeCanStillTakeEffect` failed first.

**Cost.** A change that changes nothing waits for the table's earlier ones.

**Left.** The mistake is not withdrawn: it takes effect, and the admin is told to look again. And a copy that reaches the home only after the correction is still made, since a change that changes nothing raises no revision.
Raising it would also be done by every true repeat, and would get a rival's good change refused. `aMistakeThatArrivesAfterItsCorrectionChangesNothing` is expected to fail.
