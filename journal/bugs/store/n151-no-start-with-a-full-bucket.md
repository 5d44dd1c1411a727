# N151: With one bucket over its quota, no node could start

**Found by** an independent model-run test of the log, on MinIO.

**How it showed.** Every start ended with "needs s3:PutObject", so a rolling restart took down the tables of the sound bucket too.

**Cause.** Nearly every 4xx counted as a fault of this node's configuration, for which not starting is right. A quota is the bucket's state, and is the same for every node.

**Fix.** MinIO's and Ceph's quota codes, and `AllAccessDisabled`, count as an outage. The node starts without that bucket, and tests it again at each request.
The finder's wider fix, to start beside any bucket that refuses, was not taken: a node with a wrong key or endpoint would then take shards that its peers could serve. So a deleted bucket still stops a start, since it looks like a wrong endpoint.

**Test.** `S3AnswersTest.aNodeStartsWithoutABucketThatIsFullOrShutForEveryone`, seen failing without the fix. The finder's script passes.

**Cost.** A node that started without the full bucket does not read it either, until it takes a write.
