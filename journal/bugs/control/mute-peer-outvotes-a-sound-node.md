# A node that could send nothing took the sound node out with it

**Found by** an independent model-run test of the operator's tools. It came in with [another fix](../server/unreachable-node-looks-healthy.md), so no release has it.

**How it showed.** One of two nodes, or two of three, lost their outbound traffic and still answered. The sound node's `/readyz` failed for as long as that lasted. If the store was cut 15 s after the peers,
the sound node had given its shards away and never took them back, and every writer waited.

**Cause.** A node whose peers answer, but whose peers' pings do not arrive, takes the fault for its own. It did so even when those peers said that they could not reach the store either.

**Fix.** A peer that cannot reach the store has no say in who is cut off.

**Rejected.** Letting a node that is cut off inherit when nobody else can. It would have served its shards, and still have failed `/readyz`.

**Test.** `IsolationTest.peersThatCanSendNothingDoNotOutvoteTheSoundNode`, whose five cases fail without the fix.

**Cost.** While every peer is cut from the store, a node that nobody can reach counts itself sound. A peer that reaches the store, and only cannot call this node, still looks like this node's own firewall.
