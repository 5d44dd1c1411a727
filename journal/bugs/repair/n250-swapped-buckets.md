# A restore took added buckets in the wrong order

**Found by** an independent model-run test of the operator's tools (N250).

**How it showed.** `--from` listed two added buckets swapped. The restore called a sound cluster damaged, and with `--yes` kept fewer than half of its rows.

**Cause.** An added bucket was numbered by its place in the list.

**Fix.** Its own keys say its number, also in a copy under another name, and a mismatch is refused.

**Test.** `test_added_buckets_in_the_wrong_order_are_refused` failed before.
