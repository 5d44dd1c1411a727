Superseded by [one rule for placement](offered-load.md).

# Membership at 300 nodes

*Can 300 nodes all ping each other?*

## The problem

Every node pings every other and works out the placement for itself. At three nodes that is the simplest thing that
detects a death in a tenth of a second. It is also nodes × nodes.

| way | why or why not |
| --- | --- |
| gossip, or each node watching a few | constant cost and constant detection time, but a death becomes hearsay, and placement needs every node's load anyway |
| a leader | an election, and a second kind of failover |
| **all to all, at a fixed rate for each node** | chosen: a node sends at most 160 pings a second, so a large cluster notices later instead of working harder |

That bounded the pings, and I assumed that the rest followed. `ScaleTest` runs the real nodes in the simulator and counts.
It showed three things that did not.

## What it found

1. **Heartbeat reads.** Every node read each suspect's heartbeat as fast as the store answered. With 10 of 100 nodes frozen
   that was 6,097 GETs in a second, over a bucket's 5,500, and it grows as the square. Reads are now spaced by nodes ×
   suspects. Quick heartbeats slow down with the pings too.
2. **False deaths.** At 300 nodes a peer is pinged every 1.9 s, but the 1.2 s timeout still ran from its last answer. With
   149 pairs cut from each other, 27 live nodes were taken for dead at once. The timeout now allows for the interval on
   both sides, and none is.
3. **Reviews.** Each change at any node made every other look at all 900 shards. Simulating growth to 300 had not ended
   after 17 minutes, with every stack sample in that look. Above 32 nodes it now waits for the tick, and growth
   simulates in under five.

The price is time: 30 frozen nodes of 300 are replaced in
11 s, against 3 s for 4 of 40. Past a few hundred nodes the first row of the table is the better design.

## Jobs × nodes

A job connects only to the owners of its streams, so I took connections to be bounded. On 30 real nodes the median node
had 18,000 where the streams needed 9,400, which is the limit with 20,000 descriptors. A client whose request is late asks
another node for routes, drew that node afresh each time, and kept the connection. It now returns to the same few, and
the median is 13,000. The slowest nodes still reached the limit, because a late request made its client open another:
see [overload](../shard/overload.md).
