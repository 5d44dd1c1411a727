# N5: a typo in the second bucket's URL was accepted, and served as empty

**Found by** independent model-run tests of the operator's tools and of the log.

**How it showed.** Started with `prd` for `prod` in its second URL, a cluster was healthy with 17 of its 24 tables. Jobs made the others
again, and with the list put right, half of the tables lacked acknowledged rows or were `corrupt`.

**Cause.** The start-up probe wrote `stripe` into any place that lacked one, and `bucket 2 of 2` names no cluster. One step both tested
a bucket and adopted it.

**Fix.** The two are apart. Buckets are marked only while no bucket holds data and `cluster` does not exist. Afterwards a bucket must show
its mark first, and its `identity` ([N4](../repair/n4-copy-under-another-name.md)) must be the first bucket's. That also refuses an emptied bucket, another
cluster's second bucket, and the right URL at a wrong endpoint. Every bucket is read before any is written, so a refusal changes nothing.

The order of creation is what lets nodes start together: places, the first bucket's identity, the others', `cluster`. A node that sees a
later step reads the earlier one again before it calls it missing.

**What cannot be told.** On the first start after an upgrade, the second bucket of another cluster that has not been upgraded
either passes, since neither has an id yet. And a copy of the right bucket, under its name at another endpoint, is the same in every byte.

**Tests.** `test_buckets.py::test_a_misspelt_second_bucket_is_refused` fails on the released build. `ClusterBucketsTest` has the other kinds of
wrong bucket, and sixteen nodes that create a cluster at once. Two cases of `StoreProbeTest` moved there with the logic.

**Cost.** As for N4.
