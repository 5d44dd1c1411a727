This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line.

# Thirty nodes that keep up, and their tail

The aim was a checkpoint p99 of 2 s for `ten-times` on 30 nodes with default settings, within 1.3 times that on three. **The load is now carried, and the
median is about 1.3 times. The p99 is missed: 4.3 to 12.5 s, against 1.7 to 2.6.**

## The rig

[The earlier runs](thirty-nodes-by-default.md) were short of cores, so I measured each part on 3 and 10 nodes first.

| part | cores of its machine, steady / in a burst | given |
| --- | --- | --- |
| a node, with its tunnel | 2.6 / 4.4, of which the node 1.3 / 2.8 | 4 cores of a 6-core VM |
| a blob service, for 2.5 nodes | 2.0 / 3.8 | 12 VMs of 6 cores, 48 buckets |
| the load of 1.7 nodes | 4.8 / 6.8 | 18 VMs of 8 cores, then 30 of 6 or 8 |

- **Some VMs are starved by their host.** One such store made a 3-node burst take 8.8 s, and one such node of ten made it 24 s. An idle VM does not show it, and nor
  does a spinning one. Seven seconds of short sleeps between short computations, on all VMs at once, found most. I left those out.
- The start-up cache travelled in a tar file, since it is checked against the jars' times. Memory was touched before each node started.
- The 3-node runs were made in the same half hour on the same VMs, with the workload in proportion.

## Figures

All at `4aab1298`, with TLS, day partitions and `s3-strict`. Checkpoint p50 / p99 in seconds, and the hot table in brackets. Faults come 0.2 s into a burst, and hit the hot table's owner.

| run | bursts with no fault | three killed, or one of 3 | one frozen | longest write gap |
| --- | --- | --- | --- | --- |
| 3 nodes | 1.3 / 1.7 (2.1), 1.4 / 1.9 (2.1), 1.5 / 1.9 (2.0) | | | 1.1 |
| 3 nodes | 1.2 / 2.6 (3.4), 1.4 / 2.6 (5.3) | 3.1 / 7.3 (18.5) | | 4.6 |
| 30 nodes, 18 load machines | 1.8 / 11.0 (9.2), 1.6 / 11.7 (7.5), 1.8 / 12.5 (5.6) | 2.7 / 12.1 (3.9) | 2.1 / 13.6 (14.2) | 26 |
| 30 nodes, 30 load machines | 1.6 / 4.3 (10.6), 2.1 / 7.1 (11.3), 1.7 / 5.8 (15.1) | 2.1 / 24.0 (65.6) | 2.3 / 13.4 (12.9) | 39 |
| 3 nodes, half the load | 0.9 / 1.1 (1.2), 1.0 / 1.7 (1.4), 0.7 / 2.6 (1.3) | | | 1.2 |
| 30 nodes, half the load | 0.9 / 1.8 (2.4), 0.8 / 5.4 (1.9), 0.8 / 2.8 (2.3) | 1.3 / 3.1 (2.5) | 0.9 / 3.5 (7.3) | 10 |

Every row was acknowledged, and no request failed. The 30-node runs read back 250 to 750 tables each, which left out the hot table, and found nothing lost, doubled or wrong.
A fourth 30-node run was stopped at 90 s: two nodes could not get their logs to the store, and it was storing 3.8 of 4 million rows a second.

## What the tail is

It is not the nodes' CPU, which was 1.2 to 1.3 cores before a burst and under 3.3 in it, as on three nodes. Nor is it placement: each node had 0.94 to 1.09 of its share,
and in the first run no shard moved in 140 s. In that run, 15 of the killed nodes' 16 shards were served within 1.6 s, and the frozen node's within 2.5 s.

1. **With 18 load machines,** nodes and stores were calm 3 s after a burst, while several load machines stayed at 7 of their 8 cores for 10 s more. The bench's own lateness, 124 ms at p99, did not show it.
   Thirty machines halved the p99.
2. **With 30,** the slowest 1% of appends were 4 to 8 s late between bursts too. Every node had cores to spare, two logged that a shard could not finish its upkeep, and
   the stores logged uploads that sent nothing for 5 s. So I blame single links. A log is one upload at a time
   over one link, and a pack on the same link delays it. With 360 links from node to store there is nearly always a bad one, and one shard is 0.8% of a burst.

I could not tell how much of the second would remain on a real network. What the product does about it is slow, and can be worse than the fault. A node with a bad link halves its capacity
after 6 s, and is given its shards back 20 s later. In the 24 s kill, one heir's logs stalled, and it had passed on its two inherited shards only 11 and 34 s after the kill.

## Fifteen nodes

They stored 2.7 of 4 million rows a second, and I stopped the run. It had only the 18 load machines, which were full from the first second. The nodes' VMs were at 4.5 of 6 cores, and a quarter of one
node's CPU went to collection. Three nodes at the same load for each, with load machines to spare, stored it all but fell 20 s behind: checkpoint p50 6 s, p99 12 to 24 s.
Each used 2.3 cores before the first burst, and one of their stores was starved. I doubt that more load machines would have brought fifteen to 3 s.

## Connections

A job has a connection to each node that it writes to, and kept those to a shard's earlier owners for half an hour. On ten nodes, a few faults took one node from 10,200 descriptors to 16,800.

| option | outcome |
| --- | --- |
| always relay appends | [costs nodes 7 to 25%](../clients/one-connection.md#relaying) |
| refuse a connection, and let the client relay | a handshake for each refusal, at the worst time |
| **say `crowded` in the greeting** at three quarters of the limit, and close what is unused | Built. Nodes are about equally crowded, so one greeting speaks for all, and only the late jobs pay |

Five nodes with a limit of 7,000, whose jobs would open about 7,400, carried their load with a checkpoint p99 of 1.9 and 2.6 s. On 15 nodes all 60,000 jobs opened their streams,
but the nodes reached their limit all the same. I think that the 18,000 jobs which were starting at once had been greeted before the first node was crowded.

## A rolling restart

At half the load, each node was stopped as soon as the one before was ready, which took about 11 s. Eighteen of the thirty were done when the load ended. No request failed. The append p99 was
0.75 s in the median second and 9.2 s in the worst, against an aim of 0.6 and about 0.4 before the roll. A new node [takes its load gradually](resting-placement.md#on-real-nodes), so at this pace the others
held up to 1.36 of their share. On five crowded nodes at full load, before that change, most seconds had a p99 of 2 to 10 s. The two runs differ too much to give the change a gain of its own.

## A cluster that grew

Six nodes at half the load, on one blob service, which was the limit in both. One run each.

| | checkpoint p99 of each burst, s | append p50 |
| --- | --- | --- |
| begun as three nodes on one bucket, then given three more and seven buckets | 2.4, 2.6, 2.2 | 141 ms |
| created on eight buckets | 2.1, 2.7; other work on the VMs spoiled the third | 145 ms |

The bench was not told of the added buckets, so it could not read the first run's receipts.

## A large node

No VM has 16 cores. One node of 8 carried the whole main load on 2.5 cores, of which its loop took 0.28. So a node with four times a small one's load has a loop that is 37% busy, and I added none.
The loop would be full at 3.6 times the main load. A checkpoint costs it about 0.4 ms of the node's 4.9, so by arithmetic it bounds a burst beyond about 11 cores.

## A hundred times

That is 300 nodes, 1,250 shards, 600,000 jobs, 40 million rows a second and 200,000 checkpoints at once.

| what | at a hundred times | verdict |
| --- | --- | --- |
| log writes | 12,500 a second, in the first buckets only | **The first wall, for a cluster begun on one bucket: at about 80 nodes.** One begun on twelve has about 1,000 for each |
| the slowest link or machine | 3,600 links to twelve stores, or more | **The first wall met in practice,** already at 30. A log cannot leave its bucket, and a slow node is relieved too slowly |
| bytes | 14 GB a second to the store, and 12 back to the heirs | 1.2 GB a second for each of twelve buckets |
| a burst's uploads | 800,000 | 230 buckets for 1 s. They can be added |
| a node's connections | 11,000 to 12,500 as at 30, and 600 from peers | fits 20,000 descriptors |
| routes | 90 KB for each of a burst's 667 clients at a node | fits |
| a frozen node | replaced in 1.9 s, in the simulator | fits |
| the busiest ordinary table | 370,000 rows a second in one stream | nearly three nodes' share: it needs more tablets and writers |
| the hot table | 5 million rows a second, published by one home | not measured |
