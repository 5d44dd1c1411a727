# N7: a missing `cluster` object was made anew, and tables vanished

**Found by** an independent model-run test of the operator's tools.

**How it showed.** With the object deleted and `shards` at another value than the cluster began with, a node was healthy, and denied that
22 of 24 tables existed.

**Cause.** `ClusterFile.openOrCreate` took a missing object for an empty store, and the old logs were replayed under other hash ranges.

**Fix.** `ClusterBuckets` makes a cluster only if no bucket has anything under `shards/`, `objects/` or `trash/`. Otherwise the node and the
commands stop, and name the object.

Refusing alone would have been worse than before in one way: an operator who knew the number of shards used to get the cluster back
by starting with it, and would now have had no way in. So `identity` holds the fields of `cluster` too, in the same envelope, and
copying it to that name is the repair. The node does not do that by itself, because a lost `cluster` more often means that a restore is under way.
A `cluster` that an older node made anew with other values is refused by the same comparison.

**Not mended.** A cluster that loses the object before it has an identity needs it put back from a backup.

**Tests.** `test_buckets.py::test_a_lost_cluster_object_is_named_and_can_be_put_back` fails on the released build. `ClusterBucketsTest` has the rest.

**Cost.** Three listings of each bucket when a cluster is created.
