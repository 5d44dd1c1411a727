# N271: A hand-over between nodes whose clocks differed held deletions up for that long

**Found by** an independent model-run test of [N157's fix](n157-fast-clock-stops-deletion.md). Seed 516 of the simulator failed from it too.

**How it showed.** After a planned stop of a node that was ten years ahead, later files were due in 3,650 days. A slow heir gave the same, which 0.3 did not.

**Cause.** A new owner's first promise started from its link's date. After a hand-over that is by the giver's clock, and N157's fix added the heir's error to it.

**Fix.** The first promise starts from no later than the store's time. It costs nothing.

**Test.** `ReceiptLifeTest.norDoesAHandOverBetweenClocksThatDiffer`, both cases seen failing first.
