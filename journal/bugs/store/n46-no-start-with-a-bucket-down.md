# N46: no node could start while any one bucket was down

**Found by** independent model-run tests of the log and of the whole cluster's history.

**How it showed.** With the second bucket answering 500, a restarted node exited 1 each time. Every restart during the outage removed
a node, and after the last no table was served.

**Cause.** The start-up probe treated "no answer" like "wrong bucket". The simulator does not run the probe, so it never met this.

**Fix.** The obvious one, skipping a silent bucket's probe, would have undone [N5](n5-wrong-second-bucket.md): the bucket could come back empty, or be
the wrong one. So each later bucket sits behind a `GuardedBucket`, whose check runs again whenever a request finds that it has not passed. A start
waits up to 10 s for the checks. It stops for a bucket that is unfit, or that answers with a refusal such as 403, and goes on
without one that gives 5xx or nothing.

**The first bucket** alone held `cluster` and the list of added buckets, so it took a second fix. Running nodes keep copies of both in the second bucket (`SpareRecords`).
If the first is down, the second must show an identity with the given URLs, its own place, and that copy. The identity alone would not do: it is written before the cluster
is whole, and before an upgrade raises its level. The first bucket then goes behind the same guard as the others, with its own checks. Only it can say that *no* further bucket was added, so sweeps still ask it.

A node may not overwrite its last run's heartbeat unread, and only the first bucket can say that there is none. So after a clean stop a node never wrote a heartbeat, and no peer
trusted it. It now writes only the second copy until it has read the first.

**Tests.** `test_buckets.py::test_nodes_start_while_a_bucket_is_down` fails on the released build, and `BucketDownTest` without the second fix. `ClusterBucketsTest` covers a bucket that comes
back, one that comes back empty, and one that refuses the node.

**Cost.** A start beside a silent bucket takes 10 s longer than a normal one. The first start after an upgrade still needs every bucket, and so do commands that open the store.

**In format 3** no old node runs beside a new one, so none has to be judged while the first bucket is down. The upgrade itself needs every bucket on purpose, since it
[claims every shard](../../decisions/log/upgrade-to-format-3.md). It says so, and `test_upgrade.py` shows that the old release can still start after that refusal.
