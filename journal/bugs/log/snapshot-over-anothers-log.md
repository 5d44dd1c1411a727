# A deposed owner could store its snapshot over a restored log

Suspected from the code by a model that reviewed the fix of [K1](../repair/k1-writes-into-a-restored-bucket.md). Not shown on real processes.

**Cause.** Before a snapshot the owner checked only that its position existed. After a restore under a paused owner, a successor may have filled
that position. The snapshot would then replace the successor's rows, and its trim would delete them.

**Fix.** The object there must have the snapshot's epoch and time.

**Test.** `TrimmerTest`.

**Cost.** Each snapshot reads one whole log object, in place of one byte.
