# Two nodes on one address looked healthy

**Found by** an independent model-run reading of the code, as a lead.

**How it showed.** In the simulator they took each other's shards about twice a minute, and the status showed nothing. The fence held, so no row was lost.

**Cause.** Peers keep one node for each address, and took each of the two for the other's restart.

**Fix.** A node reads its own heartbeat every 10 s, just before it overwrites it. After three sights of another run that is still moving, it reports a stall that names the cause.

**What failed.** The read was first sent beside the write, which often overtook it. The write now waits a tick.

**One of them stops.** At first neither did. The older may be a frozen node that was replaced, or the right one beside a copied configuration, and the heartbeat does not say which.
But the address leads to the one that peers and clients call. The two cannot talk, so each waits longer the better its case is, and goes on only while it sees the other's heartbeat move:

| the node | exits with status 1 after |
| --- | --- |
| is not called, and is the younger | 3 more sights |
| is not called, and is the older | 6 more |
| is called, and is the younger | 12 in all, unless the other is of an earlier release, which would never stop |
| is called, and is the older | never |

On real processes the one that the address did not lead to exited after 56 s. It hands nothing over, since that would speak for the other and delete its heartbeat. A supervisor that starts it again repeats the trouble, and the message, until `advertise` is put right.

**Tests.** `StallTest.ofTwoNodesOnOneAddressOneStops` and `aFrozenNodeThatWakesAfterItWasReplacedIsTheOneThatStops`. They replace a case that wanted only the stall, and both failed before.

**The wrong one stopped.** An independent model-run test cut a node off from its peers, but not from the store, and replaced it. The replacement served for over two minutes, and then exited.
The table assumes that both count sights at one pace. But a node that misses its peers beats 15 times as often, so it nearly always found its own heartbeat, and the other never did.
A node that has seen a twin now beats at the quick pace too. `StallTest.soIsOneThatCannotReachItsPeersAndBeatsFasterThanItsReplacement` failed before.

**Cost.** One read for each node every 10 s, or two on several buckets. After a sight, five heartbeats a second until five looks have found nothing.
