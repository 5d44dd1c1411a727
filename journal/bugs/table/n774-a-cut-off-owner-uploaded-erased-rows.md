# N774: An owner that had been cut off put erased rows back in the bucket

**Found by** an independent model-run test of the operator's tools. It is what the fix of N403 missed.

**How it showed.** An owner lost its network, and a row that it held was deleted through its heir. When the cut healed, after `gone_by`, it uploaded a pack with that row. No read gave the row.

**Cause.** Only a timer that fired late had the claim confirmed. A node that is cut off has its timers on time, and began a new pack after each that failed.

**Fix.** After a failed pack, the next first confirms the claim. A failed pass already writes to the log, and passes are put off while that is stuck.

**Test.** `OrphansTest.anOwnerThatWasCutOffUploadsNoRowsUntilItKnowsThatItIsNotDeposed` failed first. Three earlier versions passed without the fix. Two of them cut the node from its peers, which makes it close its shards, and the third counted uploads only while the store was silent.

**Cost.** One read of the log after each failed pack, or one write if that read fails.
