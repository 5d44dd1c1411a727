# After `accept-loss`, a table of several tablets never checkpointed again

Found by an independent model-run test of the operator's tools.

**How it showed.** A home lost a version that held another tablet's merge. Every later checkpoint waited on generations that did not follow the base table's.

**Cause.** `Mending` raised the home's mark, but the base table's own count stayed behind.

**Fix.** The tablet offers the missing generations again as one empty merge: see [K3](k3-offsets-that-count-lost-rows.md). A table that the
last release's command left so is not mended.

**Test.** `test_accept_loss.py` checkpoints such a table, and verifies it.
