# A forwarded request with many appends to one stream had no deadline

**Found by** an independent model-run test of the core. 900 appends in one request got no answer in 65 s.

**Cause.** Each is sent when the one before is answered, and its 45 s began only then.

**Fix.** Each waiting append has 45 s from the request's arrival. The request is then answered with `appended` for those
that were reached and `unavailable` for the rest, which the sender sends again.

**Test.** `WaitingInTurnTest.anAppendBehindAStuckOneGivesUpInItsOwnTime`, which fails with the timer taken out.

**Cost.** They still go at one for each log write. A sender that repeats the whole request, and not only its failed
calls, gets no further.
