# A bucket that was slow, but answered, held up the tables of other buckets

**Found by** a model-run reading of the code against `TheRestFinishes`, as a lead. The simulator showed each of these.
An independent model-run test of the core showed the workers' case on real nodes. With one bucket frozen, passes of 150 partitions waited between their steps for uploads, and held all 64 workers.
Checkpoints in the other bucket took minutes. With the fix they take 0.1 s.

| what was shared | how it showed | fix |
| --- | --- | --- |
| `row-memory` | Rows whose packs were slow to upload filled it, and every table got `busy`. [K20's reserve](k20-broken-table-fills-the-backlog.md) was only for a silent bucket | What any one other bucket holds counts for three quarters of it at most |
| workers | Passes that waited to read their packs, and rounds that waited to read files, held every worker | A job that has had nothing to compute for 1 s counts only against jobs that read and write the same buckets |
| maintenance | Two slow rounds took both of a node's places, and one took its shard's | A bucket gets one of the two places, and a shard has a line for each bucket |
| [a rescue's turn](../control/rescue-waits-for-a-refused-claim.md) | One log whose reads hung kept an heir from another node's shards | After 3 s a turn ends if its bucket answers a probe promptly. A store that is slow for all does not |

**Rejected.** A fixed share of the workers for each bucket would leave some idle in a burst on one. Simply freeing every waiting worker would let thousands of slow passes in, a second's worth at a time, ahead of the sound ones.

**Tests.** `FullBacklogTest.soDoRowsThatWaitForABucketThatStillAnswers`, the two cases of `SharedFateTest` about packs and maintenance, and `RescueTest.norDoesALogWhoseReadsHang`. Each failed before.

**A wrong turn.** The first test sent batches of 300 rows, and broke `BatchesAreAtomic`. The simulator numbers at most 64 rows in a batch.

**The passes' memory.** An independent model-run test of this fix found that it was still charged only to the bucket of a pass's files. Passes of 3 MB that waited for another bucket's packs filled
that share, and a sound checkpoint took 27 s. Half for each pair of buckets would not do, since two pairs with the slow bucket in them would fill the room. Each pair may now hold as much as it leaves free:
the first gets a half, the next a quarter, and so on. That checkpoint now takes 1 s at most. `RoomTest` and `SharedFateTest.norDoTheyFillAnotherBucketsShareOfMemory` failed before.
In a burst on all buckets, part of the room now stays empty.

**Cost.** On several buckets, rows can take a quarter more than `row-memory`, more jobs than `workers` can be under way while some wait, and a node maintains one table at a time in each bucket.
A sound job can wait 1.5 s for its worker. A cluster on one bucket is unchanged, apart from the rescue's probe.
