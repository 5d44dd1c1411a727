# A stranger with other tokens, at a dead node's address, ended open writers

**Found by** an independent model-run test of the core under faults: 6 of 20 writers failed for good with `unauthenticated`, though their own cluster was up.

**Cause.** A token is refused before `hello`, so [N1's](../control/n1-stranger-at-a-reused-address.md) check never saw who had refused it, and the code is a final one.

**Fix.** A client that has met its cluster treats any final refusal before `hello` as a node that is down. It is final once every known node gives it, or one address has
given it for 30 s. Naming the cluster in the upgrade request was rejected, since it would not help with another certificate or another kind of server.

**Tests.** `aTokenThatOneAddressRefusesIsInDoubtOnlyAfterHalfAMinute` and its like in `test_lineage.py` failed before the fix.

**Cost and limits.** A withdrawn token can take 30 s to show while a node is down. A client that knows only one node, or meets the stranger first, fails at once.
