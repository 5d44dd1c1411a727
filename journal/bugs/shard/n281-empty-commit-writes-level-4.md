# N281: After a commit without rows, a node wrote level 4 into a cluster at level 3

**Found by** an independent model-run test of [the rule for repeats](../../decisions/shard/one-rule-for-repeats.md), which brought it in. No release had it.

**How it showed.** During a rolling upgrade, a restarted 0.3 node answered `corrupt` for every table of a shard whose snapshot a new node had written.

**Cause.** A table remembers the contents of commits that name parts, and those are known only from records of level 4. But an empty commit's digest is that of no parts, and its contents are always known.

**Fix.** None are kept for it, since its digest says all. It costs nothing.

**Test.** `EarlierLevelTest`, whose empty commit failed first.
