# A paused node took `accept-loss`'s bar for its own log object, and lost what it then acknowledged

Found by an independent model-run test of the fixes for [K1](k1-writes-into-a-restored-bucket.md) and [N10](n10-accept-loss-fenced-nobody.md).

**How it showed.** A node was paused through a restore and `accept-loss --restored`. It woke and went on acknowledging, and after a restart 5 of 16 rows were left.

**Cause.** The owner was one object past the restored log, so the bar landed on its last position and left its next one free.
`Continuity` asked only whether the earlier objects existed.

**Fix.** It reads the last 16 bytes of each, which end with the checksum, and compares them with what it wrote. Its claim may have been written by its
predecessor, so that is read whole and compared by epoch and claimant. Another's object counts as a missing one: a trim explains it, since a late
claim can land in the trimmed part, and nothing else does. A second bar was rejected, because it only moves the hole by one position.

**Test.** `ReadBackTest`, of which four cases failed before. The script now passes.

**Cost.** No more requests than before, and nothing stored changes.

**Not changed.** `Trimmer` still asks only whether the object at a snapshot's position exists.
