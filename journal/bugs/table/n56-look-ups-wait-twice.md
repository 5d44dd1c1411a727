# N56: a second look-up of an unserved table waited 89 s

**Found by** an independent model-run test of the history of requests. The first got `unavailable` after 45 s, and one
sent a second later after 89 s.

**Cause.** A look-up waits for the one under way before it is sent, and its 45 s began only then.

**Fix.** `SharedLookUps` gives a request that has to wait 45 s from its arrival. That covers describes, plans of scans
and reads of metadata files.

**Test.** `WaitingInTurnTest.aLookUpBehindAStuckOneGivesUpInItsOwnTime`, which fails with the timer taken out. The
script that showed the bug no longer does.

**Cost.** None known.
