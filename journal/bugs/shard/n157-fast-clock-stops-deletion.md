# N157: One log write under a fast clock stopped a shard's deletions for years

**Found by** an independent model-run test of the log.

**How it showed.** A node ran for seconds with its clock ten years ahead. A table that was made and dropped afterwards was due to leave the bucket in 3,650 days.

**Cause.** Each log object promises that receipts last until its date plus `retention`, and a shard keeps the highest promise for ever. The promise was corrected for a clock that is behind the store's, and not for one that is ahead.

**Fix.** It is corrected both ways, so `readable_until` is on the store's clock, as the guarantees say. The stored span can now be negative, which 0.3 reads rightly.
Dating the object itself by the store's clock was rejected: merges compare that date with the node's own clock.

**Left.** Files that are discarded while the clock is ahead still wait for that later time. Going by the store's clock alone there would let one wrong `Date` delete files early. A promise that 0.3 has already stored is kept, since a receipt may name it.

**Test.** `ReceiptLifeTest.aClockThatWasOnceYearsAheadHoldsUpNoLaterDeletion`, seen failing first. Its neighbour expected the fast clock's time, and now checks the time in the receipt and that the files last until then. The finder's script passes.
