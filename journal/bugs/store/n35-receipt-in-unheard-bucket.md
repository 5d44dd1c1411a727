# N35: a node that had not heard of a bucket called a live receipt expired

**Found by** an independent model-run test of the history of requests. A node that was cut off during `bucket add`
answered 404 for a receipt that the others served.

**Cause.** `PinnedVersions` took an unknown bucket number for an unknown version.

**Fix.** It first reads the added buckets from the store. If that fails, so does the request, with a retry signal.

**Test.** `test_a_node_that_cannot_learn_of_added_buckets_calls_no_receipt_expired` in
`proof/acceptance/test_receipt_life.py`, which fails on the released build. The script no longer shows the bug.

**Cost.** One read of the store for such a name.
