# A bucket that no node could use went unreported

Found by an independent model-run test of the operator's tools.

**How it showed.** With an added bucket refused to every node, most tables could not be scanned. `status` was `healthy`, no alert's metric moved, and nothing was logged.

**Cause.** A node reaches the store if it reaches any bucket, and it spoke of one bucket only when a peer could use that. Tables without unmerged rows had no work that could stall.

**Fix.** In a cluster of several buckets, one that has failed a node for 30 s is a stall, which names it.

**Test.** `StallTest.aBucketThatNoNodeCanUse`.

**Limit.** An added bucket is tried only once a request to it has failed, so an outage that nobody meets is not seen.
