# Asking a node why it is slow

*How can the placer drain a slow node within a second, and still never drain one that is merely full?*

## The problem

In `slow-node`, one of three nodes gets 40% of its processor time from two seconds before a burst. The checkpoint p99 was 4.8 to 5.2 s, and the longest gap in writes 4.5 to 5.1 s. The aims are 2 s each.
The node kept up with its steady load, so no wait showed anything until the burst had queued there. Four seconds of waits later it was drained, which was the worst moment.

The placer could not act sooner, because it knew only waits, and a full node waits as a broken one does. Draining a full node [fills the next](a-cascade-of-emptied-nodes.md).
Each such cascade had added a guard. By release 0.4 there were a dozen, the manual needed a table of exceptions, and two tests were expected to fail because the guards also spared broken nodes.

## The idea

A node can measure the cause of its waits, and two facts are enough.

| fact | how it is measured | what it proves |
| --- | --- | --- |
| The share of processor time that it is denied | The kernel's count of stolen time. Also a thread that sleeps for 20 ms at a time, and adds up how late it wakes, less the process's own CPU time and collections | The machine is at fault, whatever the load |
| Whether tasks queue for its threads | The empty tasks that it already sent through its loop and its sockets' threads | A node that is late with time to spare has a bad link. One that is busy may only be full |

That gives the three rules in [the manual](../../../docs/scaling.md#slow-nodes). A starved node is drained after 1 s, a late one with time to spare after 4 s, and a busy one only after it has been the only late node for 30 s.

These went: the halving of capacity, the arrears of rows, the amnesty after a shared trouble, both tests of whether the others have room, the excuses for a surge, a flood and a larger share, the special limit for two nodes,
and the cool-down of 41 minutes. The limit of a third stays, and so does draining nobody while most are slow.

## What it gained

In the simulator, on seed 1. These are the p99s of appends to the slow node's tables, in seconds.

| trouble | before | after |
| --- | --- | --- |
| A node runs 15 ms in 100 | 2.79 | 1.28 |
| It runs 100 ms in 800 | 3.60, and four claims lost | 2.11, and none |
| Its link to the store loses packets | 4.13 | 4.13 |

The five tests of `CascadeTest`, for which the deleted guards had been built, gave the same figures as before to the last digit, and drained nobody. So in those troubles "its threads are busy" replaces them all.
[The comparison with passes on the standby](../shard/passes-on-the-standby.md) has the figures for `slow-node` itself.

**The prices.** A machine that loses up to 40% keeps all its shards, where from 37.5% it used to keep half. One that loses half now keeps none, and that burst took 3.8 s against 3.5.
A node whose processor is slow, but not withheld, looks full, so it is relieved after 34 s and not 4. The watching thread costs about 3 ms of CPU a second.
On hosts that withhold half of a machine for seconds at a time, nodes will be drained for 38 s each. That has not been run on separate machines.

## What went wrong on the way

- **The least of five samples.** It was meant to ignore a single pause. But a node that runs 350 ms in each second has clean samples between its pauses, and was never drained. The figure is now the mean without the worst sample.
- **Stale reports.** When all six simulated nodes began to crawl, the placer saw its own loss at once and heard of the others' a second late. It drained two nodes, five claims were lost, and the share served fell from 65 to 55%.
  A node that has just begun to starve now writes no map for 3 s, and leaves that to a sound deputy.
- **A sleep of 10 ms** cost 5 ms of CPU a second, over half of it in reading the process's CPU time.
- **A cool-down by count.** The first used to be 38 s, after which a node that is slow only under load got shards again and stalled them. Now the short wait is only for a node that can see its own fault while it is empty.

## A slow link in a busy cluster

A load can fill a link too, so a node past half its capacity used never to be drained. It is now spared only if it also has a tenth more load than the median node.
That had been [tried before](../../bugs/control/k184-a-slow-node-in-a-busy-cluster.md), and had cascaded. The cause was the measure of load. These are `LoadedPlacementTest`'s three seeds, at three quarters of capacity with no fault:

| load compared | takeovers | why |
| --- | --- | --- |
| never drained, as before | 20, 16, 10 | |
| over the last 5 s | 20, 50, 111 | An overloaded node holds its writers back, so it measures no more than the others |
| over the last 30 s | 19, 16, 18, and two sound nodes drained | That figure is slow to show a load that has just risen |
| **it must be no higher on both** | 20, 16, 10 | |

With both, the node that is truly slow is drained on all three seeds.

## Thirty nodes

In the simulator, one of thirty nodes began to starve two seconds before a burst. The burst's p99 was 0.92 s and the appends' 0.22 s, with 16 takeovers in all.
The busy cluster's slow link was relieved on one seed of two. On the other that node was never found late. I think that it had only one shard left, and one slow log is not held against a node.

## No moves in a burst

A node used to hold a move back only while its own checkpoints were queued. An heir's queue is empty for a moment after a takeover, and [on thirty machines](thirty-nodes-beside-a-control.md#what-makes-the-tail) heirs passed shards on in that moment.
Now a move for balance waits while any node has checkpoints waiting, and for 2.4 s more. It is checked again once the successor has read the log. After 30 s without a lull it goes ahead, or a busy cluster could never grow.

## The cost of watching

Three nodes with a hundredth of the reference load, on a crowded machine, spent about 95 ms of CPU a second on pings and reviews: 50 on their loops, 20 in their clients for peers and about 25 on their sockets' threads.
Most of that was building, encoding and reading statuses. A prompt peer is now pinged five times a second, and not ten, which by count removes a little under half of it. That gain was not timed alone.
A death is found as soon as before: a killed node's connections break, and a frozen one's silence is counted from its last word.
