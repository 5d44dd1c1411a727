# N633: on a store without dates, a fast clock deleted receipts' files and staged parts early

**Found by** an independent model-run test of the core, by reading. The simulator then showed both: a receipt's version went 17 s before its time, and a part expired at once.

**Cause.** Without the store's `Date`, `TrashCollector` and `PartCollector` compared other clocks' times with the node's own.

**Fix.** On such a store a trash list or a staged batch must have been seen by this owner for its whole waiting period, which `Ages` measures without a wall clock.

| considered | why not |
| --- | --- |
| Wait once after a takeover, as [for posts' keys](n362-a-fast-clock-forgot-keys.md) | One shard empties the lists of all that split from it, so lists keep coming from other clocks. And a clock can jump later |
| Refuse such a store | Clusters of 0.3 run on it |
| Learn the time from `Last-Modified` | It needs a fresh write in every bucket, again and again, also from commands that only read |

**Tests.** The second cases of `ReceiptLifeTest.aClockThatJumpsAheadDeletesNothingEarly` and `TransactionTest.aFastClockExpiresNoPartEarly` failed before.

**Cost.** Only on such a store: old packs wait as long as files do, and a shard that changes owner more often than `retention` deletes nothing.

**Left,** again only there. A fast node goes by the present `retention`, even if an earlier receipt was promised longer. It also refuses other nodes' posts as too old, which loses no row: it cannot tell them from late copies.
