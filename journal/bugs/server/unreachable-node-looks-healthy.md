# A node that nobody could reach was ready and healthy, and inherited shards

Found by an independent model-run test of the operator's tools, which rolled a cluster to a certificate of another authority. An inbound
firewall did the same.

**How it showed.** The restarted node passed `/readyz`, and `status` was `healthy`, so the roll went on. Once a second node was like it, the one sound node
counted itself as cut off, and gave every shard to those that no client could use. With only one such node, it inherited from a node that died, and a quarter of the tables hung.

**Cause.** A node judged a cut only by whether its own pings were answered. [The earlier fix](misfit-node-looks-healthy.md) covered a node that its peers refuse, and not one that they cannot call.

**Fix.** A peer that answers, but whose own pings have not arrived for about 5 s, counts as out of touch. A node that is so with most peers gives way like any that is cut off, and
its stall names the certificate, the address and the firewall. It is not ready until most peers have pinged it. In a tie the lowest address used to win always. It now gives way if it cannot be reached.

**Rejected.** Letting the higher node win a tie whenever the other's pings still arrive. On a link that drops one direction they can go on arriving, and neither would give way.

**Tests.** Two in `IsolationTest`, with the hidden node at each place in the order of addresses.

**Cost.** Such a node is found out after about 10 s, twice as long as a full cut takes.

## The lower of two passed a roll's gate

A later independent model-run test of the operator's tools restarted the lower of two nodes with the wrong certificate. It was ready at once, and `status` was `healthy` for 5 s, so a scripted roll went on.
The tie was decided by a test that takes 5 s to come true, and readiness, once won, is kept.

A new run now wins a tie only against a peer that has pinged it, or that it has failed to reach for 4.8 s. `ofTwoNodesOneThatStartsOutOfReachIsNeverReady` fails without this.
Beside a peer that it cannot reach, the lower of two is ready 4.8 s later than it was.
