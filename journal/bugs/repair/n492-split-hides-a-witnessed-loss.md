# N492: A split hid a loss that a node's disk had shown

**Found by** an independent model-run test of the fixes of X37, K107 and K109. No release had it.

**How it showed.** The node exited at every start, while `verify`, `backup` and `accept-loss` saw no loss.

**Cause.** The mark was on the closed parent, and a shard is judged only by its own marks and its descendants'.

**Fix.** The mark goes to the unsplit descendants, and an ended incarnation excuses the landmark.

**A split after the marking** hid the loss again, and stayed open at first. Now a shard owes its ancestors' marks too, [if they are a witness's](n651-put-back-parent-shuts-a-child.md): `HighWaterMarks.owedBy`, for `verify`, `backup`, `restore` and `accept-loss`.
`reached` stays as it was, since `DamageScan` takes any mark of a child for proof of a split.

A node cannot use that rule as it stands. A child that an accepted loss has undone is also behind its ancestor's mark, and a refusal would store a mark for a shard that does not exist.
So a takeover inherits the mark only once it has read that the ancestor split short of it. It did that reading already.

**Cost.** A split of a marked shard now shuts both children at once, as any other change of owner would.

**Tests.** `test_witnesses.py`. Both cases of `test_a_split_hides_no_loss_that_a_node_has_reported` failed before.
