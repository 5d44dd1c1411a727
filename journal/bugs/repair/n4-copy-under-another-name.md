# N4: a backup restored under another name was served, and then opened under neither name

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The node was ready and healthy, and a checkpoint gave a receipt whose manifests were in the old bucket. The new
version named both places, so moving everything back did not help.

**Cause.** Nothing in the store said where it had been made. Only a read of a table's files compared locations, and a commit carries
its parent's manifests over without reading them.

**Fix.** Each bucket holds an `identity`: a random id, and the URLs that the cluster began with. `ClusterBuckets` checks it before a node
or a command writes anything. The object lies beside `stripe`, which older nodes compare byte for byte and so could not be
extended, and they never read it, so the format stays 2 and the change rolls.

A cluster of an earlier release has no identity, and a moved copy of one would have been given an identity under its wrong name.
So before the first is written, up to 32 table versions in each bucket are read, and the bucket is refused if none of them
was written under the given URLs. "None" and not "any", so that a cluster that was moved and then given new tables still opens.

**Not mended.** A table that an earlier release already committed to under two names stays unreadable under both.

**Tests.** `test_buckets.py::test_a_copy_under_another_name_is_refused_and_leaves_the_added_bucket_alone`, with and without an identity,
fails on the released build. `ClusterBucketsTest` checks that a refusal leaves every key as it was.

**Cost.** A start makes five more requests to each bucket. `verify` refuses a copy under another name, where it used to list its faults.
