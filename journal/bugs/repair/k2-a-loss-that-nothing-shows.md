# K2, K107: a log that loses its newest objects just as every node dies is served as healthy

Reasoned in [short-logs.md](../../decisions/log/short-logs.md), and reproduced by an independent model-run test of the operator's tools. **It is still open where the nodes lose their disks too.**

**How it showed.** The node was killed within a heartbeat of three appends, and two log objects were deleted. It came back healthy with 3 of 4 rows.

**Why the evidence cannot exist.** Take two runs. In one, a node acknowledges batch n and dies, and the store then loses all that was written since
batch n - 1 was acknowledged. In the other, the node dies before batch n arrives. Both leave the same objects, and a node may start on an empty
disk. So a new node must do the same in both, and in the second it must serve.

A second object before each acknowledgement would show the loss of the log object alone. It would double the writes of every log, and
a loss that takes the newest objects, as a restore or a lagging replica does, takes that one too. It was not built.

**Other witnesses.** A later review asked whether anything outside the log's bucket could close it. None can, since the two runs can be made to agree there too.

| witness | why it is no fix |
| --- | --- |
| the other buckets | A record there before each acknowledgement would show a loss in one bucket. A cluster may have only one, and a restore winds all back. If the record is required, one bucket's outage stops other buckets' shards |
| the node's disk | A position kept there would show the loss to a node that restarts on it. But the nodes have died, and may come back on empty disks, which must then serve the second run |
| peers | They are dead too. While one lives it already bears witness |
| clients | The writer may have ended after its acknowledgement, and a new node cannot wait for a client that may never have existed. Nor may a writer's word shut a shard: a wrong offset looks the same, and would stop other people's tables |

The first two would make the case rarer and would not remove it. Neither was built at first. Any true fix needs storage that outlives both the nodes and the store, which is a second store.

This was tried on a real node with two buckets. Three of five appends changed nothing but their own log. After a kill, with both buckets wound back by one append, the node was healthy
with 5 of 6 rows. The writer's next append got `offset_gap` and its ticket `bad_ticket`, so a client that holds evidence is told. One that holds none cannot be.

**What changed.** The loss can no longer spread to older rows ([K5](k5-trash-of-a-lost-part.md)), or let two writers share a token
([N6](n6-tokens-and-tickets-after-a-restore.md)). A writer that is still running gets `offset_gap`, and one that opens its stream gets the true offset.
An operator who knows of the loss can run `restore`. The guarantees now state it as an assumption.

**The disk as a witness** was built later, since most nodes do come back on their disks: see [the decision](../../decisions/log/landmarks.md).

**Tests.** `test_witnesses.py`. The case without disks is in `test_known_restores.py`, and is expected to fail.
