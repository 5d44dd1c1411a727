# N818: A restore stops at a damaged `stripe` or `buckets/N` (open)

**Found by** an independent model-run test of the operator's tools.

**How it shows.** `restore --yes` from a cluster exits with 1. Nothing is lost.

**Cause.** `stripe` has no checksum, so a damaged one cannot be told from that of a bucket which was given in the wrong place. `buckets/N` is where the URL of an added bucket is read.

**What was tried.** No code. Ignoring a strange `stripe` would let an added bucket pass for the first, so the refusal stays. The copy under `mirrors/1/` could stand in for `buckets/N`, which is untried.

**Way round.** Put the object back. The text of `stripe` is in docs/format.md, and `mirrors/1/buckets/N` in the second bucket is a copy of the other.

**Test.** Those two cases of `test_a_restore_does_without_a_damaged_object_that_describes_the_cluster` are expected to fail.
