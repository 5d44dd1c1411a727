Superseded in part by [one connection](../clients/one-connection.md) and [one scheduler](one-scheduler.md).

# Overload that ends

*Why did a node that fell behind stay behind?*

## The problem

The first 30-node run had nodes that stayed overloaded, ran out of descriptors, and left a table 28 s without an
acknowledgement. Cold nodes that met the full load at once fell minutes behind. In both cases the node had nearly enough
CPU, and what it did once it was behind made it fall further behind. There were four such loops, and a fifth turned up later.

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
cluster may be doubted after as much as 5.6 s. It also hid a node that answered `replaying` slowly and for ever, which a
churn run [found](../testing/bugs-found.md).

## 2. Connections were counted too late

The limit was kept by the event loops, but sockets are accepted on another thread, which has nothing else to do. Behind
a starved loop they queued by the thousand, uncounted. They are now counted as they are accepted, and 64 over the limit
the port stops accepting until the loops have shed some. `StarvedLoopsTest` blocks the loops to show it. The reserve
also rose from 2,500 descriptors to 4,000, because a node of a striped cluster has connections to several buckets.

## 3. Packing yielded to the appends that it had to make room for

Packs are made at nice 10, so that they never delay an append. In a 10-node run one VM was out of CPU from the cold
start. Its packers got 0.1 to 0.5 of a core, `row-memory` filled, and from then on it read and validated appends only
to refuse them, at full priority, as often as clients sent them again. One of its tables went 199 s without an
acknowledgement, and the burst's p99 was 49 s. Because it stored little, [placement](../control/placement.md) took it for idle and
gave it another shard.

Once half of `row-memory` is in use, packs are now made at normal priority, and packing again and mirroring wait.

## 4. A slow node got everything twice

With those three mended, a 20-node run still had one node that stayed 15 to 30 s behind, with CPU to spare. It held 16,000
connections, its limit, for 11,000 jobs, and accepted 3,000 new ones a second.

- A stream held its new batches only while the oldest was 700 ms late. After each slow answer it sent what it had held,
  and the next flush usually came within 700 ms and opened a second connection. The node closed idle ones to make room,
  and their jobs opened them again. A stream now also holds back if its *last* answer was late.
- A request unanswered for 10 s was sent again, and the node logged both copies. That limit now stretches too.
- Every job kept its connection to the node that had first given it the routes. That one is now closed.
- A fast node was given more jobs than it had connections for. Its share of the limit now counts towards how busy it is.

These four went in together, so their parts are not separated.

## Result

Cold nodes, and the full load from the first second. Single runs, on VMs whose hosts were shared.

| build | nodes | longest write gap | append p99 | burst p99, at 90 s and later |
| --- | --- | --- | --- | --- |
| with 1 and 2 | 10 | 199 s | 47 s | 49 s, and 32 s with a kill |
| with 3 | 20 | 148 s | 19 s | 27 s, 13 s |
| with 4 | 20 | 13 s | 3.3 s | 8.2 s, 4.9 s |

No node ran out of descriptors in any of them. In the last, the most sockets on a node were 15,995, against 21,055.

## 5. A full node read each writer's whole window again

CI on a crowded machine gave up waiting in `test_one_table_whose_passes_fail`, which floods one table with 392 MiB from eight
streams. It began with the change that let a late stream have [32 MiB under way](../clients/forwarding-appends.md#what-was-kept). My first
fix kept the window at 8 MiB for 30 s after a `busy`, and its commit message claims success. I had not measured it, and it
hardly helped. Crossing old and new nodes with old and new Python clients then showed that the node made no difference, and
counting the bytes sent showed why. A stream widened before its first `busy`, and batches already in the window were all sent
again at each retry, however narrow it had become. The old client wasted much too.

The test on MinIO, with everything on one core that it shared with a busy loop:

| client | MiB sent | seconds |
| --- | --- | --- |
| 8 MiB always (`ec79bf3`), four runs | 2,400 to 2,760 | 84 to 87 |
| 32 MiB when late, unless `busy` in the last 30 s (`518e357`), four runs | 8,800 to 12,400 | 103 to 127 |
| **after `busy`, take back all but 1 MiB, and grow by what is acknowledged**, three runs | 1,090 to 1,140 | 78 to 81 |

The last needs no timer, and what a refusal wastes is bounded by what was stored since the one before. Batches ahead of the
refused one are left alone, since withdrawing them would abort a request that may be succeeding. A stream with under 1 MiB
in flight, which is nearly every stream, is not affected. The other two floods of that file went from 69 and 72 s to 55 and 56 s.
