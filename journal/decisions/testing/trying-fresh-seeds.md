# Fresh seeds and the older mutations, on the histories of 0.5

The log, placement, passes and catching up have changed since 0.4, and a third of the simulator's tables now have a primary key. So every seed plays a new history, and
a scenario might no longer reach the fault that it was written for. An independent model-run test checked both, in half an hour on six shared cores.

## Seeds

| seeds | code | failed |
| --- | --- | --- |
| 1,000 from 2000001 | before the fix below | 0 |
| 1,750 from 3000001 | with it | 0 |
| 1 to 1,000, as `SeedsTest` | with it | 0, and every rare branch came up |
| 1011 | before, and with it | stalled before, and passes with it |

This is a small sample. The last two long runs of 0.4 found one failure in 5,000 seeds and one in 25,000. Faults that rare are ones that 2,750 fresh seeds would probably miss.

## Seed 1011

It stalled with its rows whole, by [N854](../../bugs/repair/n854-a-repaired-child-waits-for-its-parents-bucket.md): after `accept-loss`, a split's child needs its parent's bucket until it has a snapshot of its own.
That was thought to last only until the next round of packing. But the trace showed a child that had been served for two minutes, with a pack interval of 0.6 s, and had stored no snapshot.
An idle shard stores one only after 32 log objects, or if it finds an unfinished trim. It looks 6,000 positions back for that, and a repair leaps by at least a million.

**Fix.** The owner of a child whose snapshot is a repair's stores a new one at once, as it already does after its log has moved to another bucket. A snapshot is safe at any time, and the checks of a takeover are unchanged.
Three cases of `SpareEvidenceTest` failed before, and pass now. One of them was the expected failure. The fix shifts the seed's history, so those cases are the proof, and the seed is not.
Four acceptance cases of splits and lost objects, in `test_accept_loss.py` and `test_witnesses.py`, passed with it on real processes.

**Not built.** `accept-loss` could store a log object at its snapshot's position, which would close the rest of the gap. But a paused repair could store both after a restore had undone it, and the child would then
pass over a parent that serves again. That needs more thought than the time allowed. So the known issue stays, for a bucket that goes down before the first owner's snapshot, with a new test that is expected to fail.

## Mutations

All 77 patches that are older than these changes were run with `check`, and the test that is named for each noticed it. No scenario had to be added. The 16 newer patches were not run again, and nor was the table's
column that says whether seeds 1 to 1,000 notice a patch, except for the three of rule R13.

`B02-read-the-home-last` is reported as "Self-suppression not permitted", which looked like a catch for a wrong reason. A run by hand showed `RestoresAreExact` as the cause. The scenario's `close` throws the same violation again, and Java refuses to add it to itself.
