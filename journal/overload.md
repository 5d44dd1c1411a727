# Overload that ends

## The problem

The first 30-node run had nodes that stayed overloaded, ran out of descriptors, and left a table 28 s without an
acknowledgement. Cold nodes that met the full load at once fell minutes behind. In both cases the node had nearly enough
CPU, and what it did once it was behind made it fall further behind. There were three such loops.

## 1. Clients asked more of a slow cluster

A request that is 700 ms late makes its client poll another node for routes. A poll that is 700 ms late was abandoned,
which closes its connection, and sent to the next node. When every node was in doubt, each client polled twice a second.
One node with 6,000 jobs on starved cores showed it: appends waited 36 s at p99, and closing and registering sockets
took about a quarter of the event loops' time, with a seventh as much again on the accepting thread.

| option | verdict |
| --- | --- |
| a longer fixed delay before doubt | a frozen owner is then found later, always |
| one connection for each client and node | a long poll would hold up appends |
| nodes answer polls with `busy` | the connection and the request are the cost, not the answer |
| **stretch the client's waits by how slow its answers have been** | kept, in both clients |

Silence means something only against a background of quick answers. A node that freezes in a healthy cluster is still
doubted after 700 ms, and all the protocol scenarios kept their deadlines. The price is that one which freezes in a slow
cluster may be doubted after as much as 5.6 s.

## 2. Connections were counted too late

The limit was kept by the event loops, but sockets are accepted on another thread, which has nothing else to do. Behind
a starved loop they queued by the thousand, uncounted. They are now counted as they are accepted, and 64 over the limit
the port stops accepting until the loops have shed some. `StarvedLoopsTest` blocks the loops to show it. The reserve
also rose from 2,500 descriptors to 4,000, because a node of a striped cluster has connections to several buckets.

## 3. Packing yielded to the appends that it had to make room for

Packs are made at nice 10, so that they never delay an append. In a 10-node run one VM was out of CPU from the cold
start. Its packers got 0.1 to 0.5 of a core, `row-memory` filled, and from then on it read and validated appends only
to refuse them, at full priority, as often as clients sent them again. One of its tables went 199 s without an
acknowledgement, and the burst's p99 was 49 s. Because it stored little, [placement](placement.md) took it for idle and
gave it another shard.

Once half of `row-memory` is in use, packs are now made at normal priority, and packing again and mirroring wait.
