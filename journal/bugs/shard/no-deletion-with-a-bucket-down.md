# While the first or second bucket was down, no shard deleted anything

**Found by** an independent model-run test of the core under faults.

**How it showed.** With the second of three buckets killed, the files and packs of a dropped table in the first were still there after 26 retention periods, and every sound shard was reported as stalled.

**Cause.** Filing trash first stores a mark, and waited for its copies in both of the first two buckets. Deleting a dropped table's folders first asked the first bucket which buckets there are.

**Fix.** The mark's copies get 3 s after the first is stored, much as in a takeover. The trash list's own name bears the same witness. The folders in the buckets that are known are
deleted whatever the first bucket says, and the list is kept until it has answered.

**Test.** `BucketDownTest.theOtherBucketsGarbageIsDeleted` fails for either bucket without the fix.

**Still so.** The orphans of an ended epoch wait for the first bucket, and for any added bucket where their table could have a folder. That costs only storage.

**Cost.** A mark that is stored during an outage has fewer copies.
