# A restore that fell back to an earlier version exited with 0

**Found by** an independent model-run test of the operator's tools (N146).

**How it showed.** A table's newest metadata file was lost, and had added no rows. The restore said nothing, but a staged part and the last position no longer worked.

**Cause.** A fallback counted as a loss only if rows, a purge or a transaction were at stake.

**Fix.** Every fallback is a loss, which names the object, the count of parts and the last position that works.

**Test.** `test_a_restore_says_what_falling_back_to_an_earlier_version_costs` failed before.
