# A scan that spanned `accept-loss` left out rows that had not been given up

**Found by** [a second reading of the simulator's checks](../../decisions/testing/second-reading-of-format-3s-tests.md). They passed over any scan that
spanned an accepted loss, though the guarantees hold for all rows that the command does not name. Once such scans had to hold those rows, 4 of the 1,000 fixed seeds failed (28, 254, 358 and 391).

**Cause.** A scan of several tablets reads them first and the base table last, and leaves out the generations that the base table covers. `accept-loss` raises
the numbers that a table's generations are shown by. A base table that was read after it therefore seemed to cover every generation of a tablet that was read before it, and the scan
succeeded without those unmerged rows. Nothing stored was harmed. It takes a node that outlives the command in the middle of planning, such as a paused one, or one that retries while the shards are shut.

**Fix.** Two numberings are at least 2^32 apart, so `ScanPlan` can tell from the replies that it already has. It fails with `unavailable`, and says to run the scan again.
Planning again by itself would spare users that error, but would loop if a table's tablets ever disagreed for good, and the case is rare.

**Tests.** `ScanPlanTest`, and the fixed seeds.
