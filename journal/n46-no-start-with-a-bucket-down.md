# N46: no node could start while any one bucket was down

**Found by** independent model-run tests of the log and of the whole cluster's history.

**How it showed.** With the second bucket answering 500, a restarted node exited 1 each time. Every restart during the outage removed
a node, and after the last no table was served.

**Cause.** The start-up probe treated "no answer" like "wrong bucket". The simulator does not run the probe, so it never met this.

**Fix.** The obvious one, skipping a silent bucket's probe, would have undone [N5](n5-wrong-second-bucket.md): the bucket could come back empty, or be
the wrong one. So each later bucket sits behind a `GuardedBucket`, whose check runs again whenever a request finds that it has not passed. A start
waits up to 10 s for the checks. It stops for a bucket that is unfit, or that answers with a refusal such as 403, and goes on
without one that gives 5xx or nothing.

**Still open.** A node cannot start while the *first* bucket is down, since that alone holds `cluster` and the list of added buckets.

**Tests.** `test_buckets.py::test_nodes_start_while_the_second_bucket_is_down` fails on the released build. `ClusterBucketsTest` covers a bucket that comes
back, one that comes back empty, and one that refuses the node.

**Cost.** A start beside a silent bucket takes 10 s longer than a normal one. The first start after an upgrade still needs every bucket.
