# A limit on a namespace's rate that holds for the whole cluster

Credit shares a node fairly, but only once the node is full. An operator also wants to cap a tenant, and the tenant's tables lie on every node.

## Where the rules live

| option | verdict |
| --- | --- |
| an object in the bucket that nodes poll | a second way to store state, with no fence, and a change has no moment at which it holds |
| in one shard, which others ask | every creation and every first append would depend on a second shard and its bucket |
| **decided at position 0, and copied into every shard's log** | chosen. Rules change rarely and are read all the time. Splits inherit them, and the record's `spreading` flag lets a new owner finish the copying |

## Sharing the limit

| option | verdict |
| --- | --- |
| the limit divided by the shards or nodes | a namespace with one hot table would get a twelfth of it |
| shares worked out from rates in pings | seconds late, and pings grow with the namespaces |
| tokens fetched ahead | a quiet table's append waits for a trip, and idle shards strand tokens |
| **a small debt, reported afterwards to one shard, which answers with a pause** | chosen. Below the limit nobody waits. The keeper's whole state is one time, and losing it gives away one second |

Rows and bytes both become time, so one mechanism serves both. An ask for credit does not say how many rows it has, so a batch is charged a guess when it is
let in, and the truth when it is decoded. Charging only the truth would let every waiting table in at once each time the debt was paid.

Three things would have taken a limited tenant for a fault. They were found by reading, before the first run. A line that waits in the node's backlog marks the node as flooded, so throttled
lines wait in the throttle instead. Relays report how long appends wait at each peer, and the placer might empty one node after another, so such appends are not timed.
With that guard taken out, the three simulated nodes still moved nothing, so no test shows the need for it.
A node learns the limits from its own shards, so one that has never had a shard still times them. And status would have paged for a stall.

`RateLimitTest` holds the result in the simulator: within a tenth of the limit, for one table and for twelve over six shards.

One run of two real nodes on two cores, with Python writers that never paused and limits of 50,000 rows a second, stored 50,257 in a namespace of one table and 50,056 in one of twenty,
over 35 s. Shares are even among shards and not among tables: those seen had from 1,500 to 6,200 rows a second.
