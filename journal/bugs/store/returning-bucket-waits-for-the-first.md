# A bucket that came back stayed unusable while the first was down

**Found by** a model-run reading of the code, as a lead.

**How it showed.** A node starts while the second bucket is down. The first then goes down, and the second returns. Every request to the second failed with the first one's error.

**Cause.** A late bucket is [checked before it is used](n46-no-start-with-a-bucket-down.md), and one check compares its heartbeats with those in the first bucket, to tell it from a backup.

**Fix.** It is compared with any checked bucket that answers. If none does, its own marks admit it, as they would for a node that started then. The comparison is made once the
first bucket is back, and a copy is refused from then on.

**Tests.** `ClusterBucketsTest.aBucketThatComesBackWhileTheFirstIsDownIsUsed` and `ifThatWasACopyItIsGivenUpOnceTheFirstCanShowIt`. Both failed before.

**What the fix missed.** An independent model-run test broke the first bucket with 403 instead. That counted as an answer, so the comparison was tried, and failed, for as long as it lasted.
Only a bucket that can be read is now chosen. `soIsOneThatComesBackWhileTheFirstRefuses` failed before.

**Cost.** One more read for each bucket at a start, and up to 10 s for each silent bucket that is asked. A node that was wrongly given a backup of its only other bucket can write to it
until the first returns. A node that starts during the outage always could.
