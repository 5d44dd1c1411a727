# N818: A restore stopped at a damaged `stripe` or `buckets/N`

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `restore --yes` from a cluster exited with 1. Nothing was lost.

**Cause.** `stripe` has no checksum, so a damaged one cannot be told from that of a bucket which was given in the wrong place. `buckets/N` is where the URL of an added bucket is read.

**Fix.** Only the first bucket has `cluster`. So if that and `identity` are sound, a `stripe` of no known form is passed over, and `identity` gives the count of buckets.
A bucket that the operator lists stands in for its damaged record, as it already did for a lost one, and goes through the same checks. If it is not listed, the refusal asks for it.

**Rejected.** Ignoring any strange `stripe` would let an added bucket pass for the first. The copy of `buckets/N` under `mirrors/1/` looked like the cure for the other, but a cluster that began with one bucket has none.

**Test.** The case `stripe` of `test_a_restore_does_without_a_damaged_object_that_describes_the_cluster` was an expected failure, and no longer passes `--yes`. So was its case `buckets/1`, which demanded a restore although nothing
named the added bucket any more, and put no rows there. `test_an_added_bucket_stands_in_for_its_damaged_record_but_never_for_the_first` replaces it.

**What is left.** Any other bucket's damaged `stripe` must be put back, since nothing else proves that bucket's place. The manual says so.
