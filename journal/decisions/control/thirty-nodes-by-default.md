# Thirty nodes with default settings

*Why did thirty nodes with default settings fall behind?*

The aim was a checkpoint p99 of 2 s for `ten-times` on 30 nodes, and 3 s with three killed. **It is not shown.** Three runs all fell
behind. Each was short of cores that its machines should have had, so they show how a cluster behaves on bad machines, and not how fast it is.

## How it was measured

Nodes had default settings, TLS and day partitions. There were 12 blob services of 4 cores with `s3-strict` and 48 buckets, and 18 load
machines of 8 cores. Each was a VM on a shared host, and the network was a tunnel in user space. At this load the tunnel and the host took
about two cores of a node's VM. So after the first run, each node was pinned to four cores of a six-core VM. Three fixed nodes were killed
0.2 s into the second burst, for 20 s.

| run | a node's VM | result | what was short |
| --- | --- | --- | --- |
| 1, before the changes below | 4 cores | Stopped at 200 s. It stored 2.5 of 4 million rows a second, and six of 27 live nodes had no shard | Nearly every node's VM was saturated, and the node got 2 cores of it |
| 2 | 6 cores | No report, because one load machine never became ready. It stored about 3.55 of the 3.8 million rows a second that the others offered | The host took 2 to 3 cores from two nodes |
| 3 | 6 cores | **Failed.** Checkpoint p50 / p99 9.5 / 196 s, and 18 / 130 s with the kill. Write gap 262 s. 2.7 million appends and 1,365 checkpoints were unfinished 120 s after the load ended | The host took 2.5 cores from one blob service, which then ran out of descriptors, and 2.7 from one node |

Run 3 read 1,500 tables and 186 receipts, and found no row lost, doubled or wrong, and no false checkpoint. The check that included the hot
table did not end in the 200 s allowed. Runs 2 and 3 also had the first of the placement changes that are not in the product (below).

`short` ran on three such nodes in the same hour, with one blob service and eight buckets. Every run passed its checks.

| a node's VM | checkpoint p99 of each run |
| --- | --- |
| 4 cores | 10.4 s |
| 6 cores, the build of run 2 | 2.9 and 3.5 s |
| 6 cores, the build of run 3 | 4.0, 23.5 and 39.3 s |
| the same, with half of everything, between the last two | 1.8 s |

I did not keep the machines' records of the two slow runs, so I cannot say that the host was their cause too. Fifteen nodes, a rolling restart
and a frozen owner were not run. At 15 nodes each would need 17,500 connections, and 20,000 descriptors allow 16,000.

## The cascade in run 1

With no fault at all, the first minute went like this on the 24 nodes whose logs I read:

1. Every node was short of cores, but each was *full* only by turns. So most looked steady at any instant, and those that were full halved
   their capacity, 16 times.
2. Nodes missed each other's pings, and gave up 35 shards as cut off.
3. For each change of owner, every node wrote the route to each of its 13,800 sockets. That is 400,000 writes in all.
4. Nodes with twice their share passed their connection limit. Later 27% of one node's CPU went to TLS handshakes.

| change | for step |
| --- | --- |
| A node halves its capacity only while nine in ten others are steady, answer pings and have no checkpoints queued | 1 |
| Time does not count towards a cut while nodes say that they lag | 2 |
| Above six nodes, only the new owner writes to every socket. The others tell a writer with its next acknowledgement, and tell at once a client whose last call was no append | 3 |

The price of the third is that a job which is not connected to the heir learns of it up to a flush later, or when it asks. No status that I read in the later runs had a
node without shards, and run 3 had 16 takeovers in its first 130 s. But their nodes had more cores, so **no change's own gain was measured.**

## What is left

- **One slow bucket or link stalls its shards for good.** A shard's log is one PUT at a time to one bucket, and cannot move to another.
- **A slow store draws more connections.** One blob service reached 20,000 descriptors while the others stayed under 5,400.
- **A slow node looks sound once it is relieved.** One that its host was starving was given two shards, and stalled both.
- **Nodes held about 13,000 descriptors, where arithmetic gives 9,900.** By the code, a job keeps its first connection, and any that it opened to ask for routes.
- **The load process that hung in run 2** seems never to have finished creating its tables. A blob service was then near its descriptor limit, under
  27,000 creates at once, and another logged two internal errors. I did not find the cause. Run 3 made 4,000 at once, and did not hang.

## Appends that wait for credit

An append counted as load when it reached its shard. One that waited for [credit](../../../docs/connection.md#credits) did not, so a node that was choking
could look idle. The simulator hid this with a budget of no limit. The port now tells the shard of each append that must wait or is refused, and one that is let in later is not counted twice.
In `LoadedPlacementTest`, 200 batches of which the budget admits 16 show as a load within a tenth of all 200. Runs 2 and 3 showed such waits in the status.

## Placement changes that are not in the product

Whole shards leave six nodes of thirty with 1.25 times their share. Splitting a shard when none can move, and half of one could, gave 1.09 on real nodes, for six more shards.

The table counts takeovers in `LoadedPlacementTest` at three quarters of capacity. *Late* ones come after 120 s, and should be none. Each row
but the first has that split.

| rule | 8 nodes: seeds with a late takeover | 30 nodes, two seeds: early / late | busiest of 30, of its capacity |
| --- | --- | --- | --- |
| the product's | 3 of 6 | 126 / 13, 147 / 16 | 1.08, 0.91 |
| split for load only if half the shard could move | 6 of 6 | 28 / 0, 40 / 0 | 1.00, 1.00 |
| a rising load is not at rest | 1 of 6 | 101 / 23, 117 / 23 | 1.00, 1.00 |
| that, and a full node may split while most are steady, and rest after 20 s | **0 of 10** | 133 / 15, 133 / 15 | 0.92, 0.91 |

So the test passes on its own seed, and would fail on half of the others. The last row is the one to take up. The second is calm at 30 nodes,
but leaves a node at its capacity, which a full node never mends because it may not split.

## A hundred times

[The arithmetic](offered-load.md#a-hundred-times-the-main-load) stands, and its first wall is still the first buckets' rate of log writes. These runs add:

| what | at 30 nodes | at 300, by arithmetic |
| --- | --- | --- |
| writes to announce one change of owner | about 14,000, and a burst's clients | the same, where it would have been 4 million |
| a node's descriptors | 13,000 at rest, and up to 17,500 | about the same, with 600 more for peers |
| greeting a connection, which encodes all routes | 4% of a node's CPU, beside 27% for handshakes | ten times the routes, so up to as much as the handshake |
| the chance that some machine is slow | all three runs had one | certain, so a slow bucket or node is the wall that would be met first in practice |

The best placement rule above is commit `6ee3c46`, which the commit after it takes out again: it had met neither the whole suite nor a quiet machine, and the two
slow runs of `short` had its splits. It also mends `ScaleTest`, which allowed 2 to 4 shards a node before the new placement and now allows
2 to 7, by checking each node's share of the hash space. `7eb996b`, set aside with it, bounds the tables that a spread bench creates at once.
