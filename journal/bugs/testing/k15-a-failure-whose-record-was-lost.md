# K15: one history check failed, and its record was lost unread

**Found by** a run of [the history check](../../decisions/testing/history-check.md#the-fifth-checker) on separate machines, with a build from before the last release.

**Its cause cannot be known,** since neither the record nor the failed check's name was kept. The next checker searched for it under the same kinds of fault. It found two failures
that the lost run could have met, and both were mended before the last release. Each still has its test:

| candidate | how often it showed | test |
| --- | --- | --- |
| The check left out requests that were still open at its end, and then took their rows for invented ones | in three of the first eight records that could show it | `test_a_request_that_is_still_open_at_the_end_is_recorded_as_unknown` |
| A schema change deadlocked with forwarded calls | in one record of 42 | `ForwardedCallsTest` |

The first is a fault of the check, and the second a stall. Neither loses a row. A third cause is not ruled out.

**The first was later [reproduced on that build](../../decisions/testing/history-check-of-0.5-on-separate-machines.md#the-old-failure).** Its check failed all four records in which power went late, and each passed once the open requests were put back.
A run that fails now keeps its record, logs and bucket.
