Superseded in part by [one rule for placement](offered-load.md).

# Thirty nodes, and four that never caught up

*Why did four nodes of thirty never catch up?*

## The problem

The first run of 30 nodes at full load had a checkpoint p99 of 74 s, and ended with 813,000 appends unacknowledged. On 26 nodes,
95% of the burst ended within 2.5 to 6.4 s. The other four were 28 to 93 s behind, and stayed so. Runs on 10 nodes and on 3 had
milder forms of it, with write gaps of 35 s and 14 s.

I took it for the cost of requests, since a node of 30 gets nearly twice as many as a node of 3. But the worst node was using
2.1 to 2.8 of its 4 cores, less than the mean, and its blob service 1.5. Its logs had gone from ten objects a second each to less than one.

## Two causes

**A node's traffic to the store took one path.** Shards that split from one first shard share its bucket, and they split where they are, so
a node's three were usually siblings. Log, packs and packs made again come to about 35 MB a second. Between two idle VMs one TCP stream
carried 30 to 70 MB a second, or 120 to 230 for about half of the pairs. On a sick node the sockets to the store showed round trips of 55 to
70 ms and up to 12% of bytes sent twice, with at least five bodies of several megabytes under way. A slow write makes the next one larger,
a large one is hedged, and the hedge takes half of what is left.

[Placement](placement.md) measured only CPU, so it saw nothing wrong, and gave one of the four another shard.

**The collector gave memory back and took it again.** G1 shrank the heap from 5.3 GB to as little as 2.4, and grew it inside a pause. A fresh page
costs a fault on the host as well as in the VM. One run had 41 pauses over 500 ms, and ten nodes were declared dead while they lived.

## Options

One run each, on the same 60 VMs but for one that was replaced. The kill takes three nodes, 0.2 s into a burst.

| first shards | change | checkpoint p50 / p99 | with the kill | longest write gap |
| --- | --- | --- | --- | --- |
| 12 | none | 3.4 / 74 s | 4.3 / 66 s | 198 s |
| 12 | [forwarding](../clients/forwarding-appends.md), for fewer requests | 2.5 / 59 s | 4.3 / 52 s | 219 s |
| 12 | a node whose logs are behind is relieved; the heap never shrinks | 3.2 / 6.1 s | 3.6 / 12.9 s | 47 s |
| 12 | the same on the final code, with the hosts busier: 3.4 cores a node against 3.1 | 3.5 / 69 s | 5.7 / 89 s | 271 s |
| 120 | the heap is touched as it grows | 2.9 / 8.5 s | 3.8 / 11.9 s | 13 s |
| 120 | a node whose logs are behind is relieved; a fixed heap, touched at the start | 2.9 / 5.9 s | 3.2 / 7.5 s | 13 s |

- **Relief.** A log is behind when a write of 2 MiB or more takes over 400 ms. Size matters because a distant store makes every write slow,
  and one stall makes only the next one large. Such a shard does not pack again, its node stops mirroring, and the node counts as full in
  proportion to its logs that are behind, so shards leave it. Each size of large body now has two hedges in hand, not twenty.
- **120 first shards** give a node four unrelated ones, so four paths. This does more than relief, which moved 30 shards in 200 s
  and often took the trouble along with them.
- **Touching the heap as it grows** was my first cure for the pauses, and made them worse: 95 over 500 ms, the longest 1.7 s, because
  the touching is done in the pause. A heap that never shrinks is now the default. A fixed one that is touched at the start had four pauses
  over 300 ms against 114, but delays every start by seconds, so it is left to the operator.

## What was left in the tail

- **A narrower window of uploads,** 48 for each bucket in place of 256, so that seals would not queue behind them. The p99 was 4.7 s against
  5.0, and 7.0 against 8.1 with the kill, but seals were no quicker, and like runs differ by as much. It was one constant, and was not kept.
- **A few jobs in 60,000 waited 27 s and more for a live node.** That heir had reached its limit of connections and closed 4,400 in two seconds.
  Closing one whose request has arrived unread sends a single reset, and this network drops packets. That is inferred, not captured. Clients
  now probe a connection that has been silent for 3 s.
- **The earlier write gaps of 7 to 17 s** around a kill had been put down to the clients. Here they came from heirs that were out of CPU or of
  bandwidth once they had a third more load, and from the pauses above.

## Relief is not a cure

After the first run with relief I took the collapse for ended. The second showed otherwise. One node held two sibling shards of double width, was behind from
the first seconds, and measured a third of the usual capacity, yet neither shard moved or split. I guessed that the
rule which lets a shard move only just after a snapshot was forbidding it. That was a small part at most: see [shedding](shedding.md).

## Not built

Placement could trade siblings between nodes until each has several buckets. That doubles the moves while a cluster grows, and S3 has
no single path to fill: its addresses are many, and a node's own interface is the limit. A log that sends several objects at once would not help either,
since the path was full.
