# `verify` found faults that were none

Found by an independent model-run test of the operator's tools, from others' leads.

**How it showed.** Straight after `accept-loss`, as the manual asks, it exited 1 for the rows that had just been given up. Beside an idle node, it
exited 1 for a trash list that the node had emptied meanwhile.

**Cause.** It counted the offsets of stopped streams, which are stopped because they match no rows. And it looked for a running node only in the logs,
which the emptying of trash does not touch.

**Fix.** Stopped streams are not counted. A change to the trash shows a running node too, so the exit status is 75.

**Tests.** `test_accept_loss.py` and `DamageTest`.
