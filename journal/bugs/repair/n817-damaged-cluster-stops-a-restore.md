# N817: A restore stopped at a damaged `cluster` or `identity`

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `restore --yes` from a cluster exited with 1 if either failed its checksum, though it did without a missing one.

**Cause.** Only absence led to the other object.

**Fix.** A restore treats one that fails its checksum as missing. If neither is sound it reports the damage. An object of a later release is still refused.

**Test.** Those two cases of `test_a_restore_does_without_a_damaged_object_that_describes_the_cluster` failed before.
