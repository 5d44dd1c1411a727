# K125, N51: a batch that left out a very wide list was never acknowledged

**Found by** an independent model-run test of the limits.

**How it showed.** Four writers each sent 2 million ids to a table with `list<struct<3,000 fields>>`, and left the list out. No batch was acknowledged in
130 s, and a checkpoint of one row in another table took 50 s.

**Cause.** Parquet has a level in every leaf for a list that is null: six billion here. Each was found, stored as a byte and packed, one at a time, on the
workers' threads. That outlasted the call, and each copy that the writer sent again was encoded again.

**Fix.**

- `Shredder` takes like neighbours together, and `Levels` only counts a long run, from the batch through the pack's block to the file's page. So a list that a
  few rows have is cheap as well. Pages use more of the same standard encoding, and earlier releases read them.
- A reader unpacks 1,024 of a list's levels at a time. A page for each of 3,000 leaves took 1.5 GB.
- A large batch that is sent again waits for the copy that is under way, and shares its acknowledgement. That also serves a slow upload.

**Tests.** `WideListsTest` and `LargeBatchTest.oneThatIsSentAgainJoinsTheCopyThatIsStillGoingUp` fail without the fix. A thousand fields took 124 times the work of one, and now take 8.
A test compared those times, and its limit was raised from 20 to 60 after it failed. `LevelsTest` has replaced it, and counts steps: all thousand fields together may take fewer than one for each row.

**What failed.** At first the second copy was answered at once. Seed 545 of the simulator showed that this gave an answer without proof of the claim, so it waits for one more log write.

**Still open.** Rows that are *by turns* null and empty have no runs, and nor do null lists inside other lists' rows. They cost a few nanoseconds and bits in every leaf
(`KnownWideListsTest`). For a random mix the bits are in Parquet's nature. I designed a limit on each batch's levels and dropped it: a pack
gathers many batches, so the halves that a refused writer sends would cost the same, and batches that work today would be refused. Scans and compaction also still read every level.

**Cost.** None was measured.

## K125: rows that are by turns null and empty

**Cause of the gigabytes.** A segment with few values stayed loose, and loose levels are not compressed. So each leaf kept its bits for every row.

**Fix.** A list's segment with few values and at least 4,096 levels outside runs becomes a finished page, which is compressed. Packs already hold such pages.

**Test.** `WideListsTest.aWideListThatIsByTurnsNullAndEmptyIsPackedInLittleRoom` failed first.

**Left.** The time is still a step for each row and leaf. A random mix does not compress, and `KnownWideListsTest` now shows that. Such a segment's few values do not join the file's dictionary.
