# N492: A split hid a loss that a node's disk had shown

**Found by** an independent model-run test of the fixes of X37, K107 and K109. No release had it.

**How it showed.** The node exited at every start, while `verify`, `backup` and `accept-loss` saw no loss.

**Cause.** The mark was on the closed parent, and a shard is judged only by its own marks and its descendants'.

**Fix.** The mark goes to the unsplit descendants, and an ended incarnation excuses the landmark.

**Still open.** A split after the marking hides the loss again. By the code, starting that node once more marks the children.
Not tried, for lack of time: counting ancestors' marks in `HighWaterMarks.reached`. `DamageScan` takes any mark of a child for proof of a split, so it would need a question of its own.

**Tests.** `test_witnesses.py`. The later split is an expected failure in `test_known_restores.py`.
