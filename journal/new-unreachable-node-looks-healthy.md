# A node that nobody could reach was ready and healthy, and inherited shards

Found by an independent model-run test of the operator's tools, which rolled a cluster to a certificate of another authority. An inbound
firewall did the same.

**How it showed.** The restarted node passed `/readyz`, and `status` was `healthy`, so the roll went on. Once a second node was like it, the one sound node
counted itself as cut off, and gave every shard to those that no client could use. With only one such node, it inherited from a node that died, and a quarter of the tables hung.

**Cause.** A node judged a cut only by whether its own pings were answered. [The earlier fix](new-misfit-node-looks-healthy.md) covered a node that its peers refuse, and not one that they cannot call.

**Fix.** A peer that answers, but whose own pings have not arrived for about 5 s, counts as out of touch. A node that is so with most peers gives way like any that is cut off, and
its stall names the certificate, the address and the firewall. It is not ready until most peers have pinged it. In a tie the lowest address used to win always. It now gives way if it cannot be reached.

**Rejected.** Letting the higher node win a tie whenever the other's pings still arrive. On a link that drops one direction they can go on arriving, and neither would give way.

**Tests.** Two in `IsolationTest`, with the hidden node at each place in the order of addresses.

**Cost.** Such a node is found out after about 10 s, twice as long as a full cut takes. The lower of only two nodes can be ready for that long.
