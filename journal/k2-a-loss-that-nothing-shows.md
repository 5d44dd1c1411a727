# K2: a log that loses its newest objects just as every node dies is served as healthy

Reasoned in [short-logs.md](short-logs.md), and reproduced by an independent model-run test of the operator's tools. **It is still open.**

**How it showed.** The node was killed within a heartbeat of three appends, and two log objects were deleted. It came back healthy with 3 of 4 rows.

**Why the evidence cannot exist.** Take two runs. In one, a node acknowledges batch n and dies, and the store then loses all that was written since
batch n - 1 was acknowledged. In the other, the node dies before batch n arrives. Both leave the same objects, and a node may start on an empty
disk. So a new node must do the same in both, and in the second it must serve.

A second object before each acknowledgement would show the loss of the log object alone. It would double the writes of every log, and
a loss that takes the newest objects, as a restore or a lagging replica does, takes that one too. It was not built.

**What changed.** The loss can no longer spread to older rows ([K5](k5-trash-of-a-lost-part.md)), or let two writers share a token
([N6](n6-tokens-and-tickets-after-a-restore.md)). A writer that is still running gets `offset_gap`, and one that opens its stream gets the true offset.
An operator who knows of the loss can run `accept-loss --restored`.

**Test.** `test_known_restores.py`, which is expected to fail.
