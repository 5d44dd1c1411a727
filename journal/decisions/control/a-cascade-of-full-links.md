# A cascade of full links, on thirty machines

*Why was `ten-times` slower than before release 0.3, with five to eight of thirty nodes drained at all times?*

## The problem

On thirty machines, calm bursts had a p99 of 7.7 and 8.2 s, a kill 26 s, and one table took no write for 57 s. Every row was right. Each machine's network was a tunnel that was 75 to 100% busy,
so links filled at about a third of the nodes' rated capacity. Release 0.4 on the same machines had calm p99s of 9.5 and 5.7 s, so the tunnels limit both. But its median node took 2.9 s, against 4.7 to 5.5.
The nodes' logs and threads showed several faults. **No fix below has been run on such machines.** The pause in touching the heap, the spacing of probes and the successor's rounds had no test of their own [until later](what-a-restart-waited-for.md#four-changes-that-had-no-test).

## Heirs were drained for what they had inherited

A late node with idle threads was taken to have a faulty link, unless it was past half of its capacity. No node was, so each drained node's heirs became late and were drained in turn. Each then waited five minutes.

| option | verdict |
| --- | --- |
| Drain only one node at a time for lateness | Not built. Two nodes behind one bad switch would not both be relieved |
| Spare a node with more than the median load | Too weak. The median rises with each drain, so half of the nodes always qualify |
| **Spare one with more than it would carry if none were drained** | Kept. Once a tenth of the nodes are drained, hardly any other can be. Below a tenth of its capacity no node is spared, or an idle cluster could drain nobody |
| **End a cool-down while such nodes are late** | Kept. The drained node must still answer and upload promptly |

The price: a node whose link is truly bad, and which has a tenth more load than the median, is drained after 34 s and not 4.

## Idle nodes were drained for stolen time

Three nodes were drained for a loss of 41 to 43% before there was any load. A host seems to count the time that it takes to wake a core as stolen. The loss is now taken of at least a quarter of the machine's time.
The unweighted figure still keeps a drained node out, since an empty node is always nearly idle.

## Touching the heap stopped the store's threads

Eleven nodes found all 80 buckets silent during their warm-up, and gave up their shards. I first suspected the probes' connections. But for those 20 s the thread that touches the heap used a whole core, and the store's threads used none.
`MADV_POPULATE_WRITE` holds the process's lock on its mappings, for milliseconds at a time on these machines. I infer that `malloc` got one call through for each step. The thread now pauses for as long as each step took.

## Moves stopped shards for seconds

- **A new snapshot made a successor start again,** even if it had read past that snapshot. A shard stores one at least every 30 s, so a reading of several seconds often met one. A standby already had the right rule, and both now share it.
- **A successor read the log once.** If that took five seconds, five seconds of log were left when the owner let go. It now reads in up to four rounds, until one takes under 0.6 s.

The longest loads, of 10 to 20 s, were after the kill. One heir had four shards to read at once, each of about 100 MB, through a full link. Its standbys had never been calm enough to begin. Fewer drains should make that rarer, and nothing else was done for it.

## Probes grew with the buckets

A node probes every bucket that a neighbour doubts, once in 1.2 s. With 80 buckets that is about as many requests as its logs make. Beyond 25 buckets, each is now probed less often.

## Every loss of a node split shards for good

In the simulator, killing three of thirty nodes took 51 takeovers where 12 were needed. The heirs had five shards against the others' four, so the placer split twelve shards to even that out, and moved the halves.
Thirty small real nodes had shown the same, and the thirty machines ended with 134 shards. Shards are never joined, and the missing node is usually back within a minute.
No shard is now split for its width within five minutes of a node's death, stop or drain. Splits for load go on.

## A narrow bucket made nodes give up their shards

In another run one store of twenty had a fifth of the bandwidth that it needed. Nodes concluded 100 times in 45 s that the store served the others but not them, 61 claims were lost, and every node's p99 was 25 s.
One trial that a peer passed and the node then failed counted as proof, and a narrow bucket answers by chance. A trial now counts for nothing while most of the nodes that measure that bucket find it slow.
More trials in a row would only have made it rarer, and would have slowed the answer to a real cut.

## Faults in the simulator

Each is one run of the trouble rig with a burst, on seed 1, with small batches. Links are not full there, so these show only that placement stays quiet. A calm append takes 0.23 s.

| trouble, on thirty nodes unless it says otherwise | append p99, s | burst p99, s | takeovers | splits |
| --- | --- | --- | --- | --- |
| three killed in the burst, before the rule on splits | 0.23 | 2.75 | 51 | 12 |
| the same, with that rule | 0.23 | 2.54 | 15 | 0 |
| one frozen in the burst, before that rule | 0.23 | 2.28 | 16 | 4 |
| one crawls from 2 s before the burst | 0.23 | 1.86 | 4 | 0 |
| eight restarted, 3 s apart | 0.23 | 2.33 | 55 | 0 |
| a hundred nodes: three restarted, then one crawls, and in the burst one freezes and ten are killed | 0.30 | 3.41 | 78 | 0 |

The hundred moved about as many shards as the faults called for, and drained only the node that crawled. That run takes over ten minutes, so it is no test. The hot table's home was not examined, since the rig's tables have one tablet.

## What else grows with the cluster

These are from a calm run of a hundred nodes and a hundred buckets in the simulator, and from reading.

| what | growth | state |
| --- | --- | --- |
| Pings | 12 neighbours, and 40 others a second at most. Packets between nodes rose from 520 a second at six nodes to 1,040 at thirty and 1,155 at a hundred | Bounded |
| Building a status for each ping | It walks every peer and every bucket, and took a quarter of the simulation's time | Left. About 1% of a core |
| The placer and the routes | Under 3% of the simulation's time at rest | Fine |
| Copies of heartbeats | One for each node and bucket: 33 PUTs a second for each node | Those beyond the second bucket are now made every two minutes |
| A start's test for copied buckets | Four GETs for each node and bucket, half of them in the first bucket. At thirty nodes and 80 buckets, a restart of all makes 290,000 | [Cut to a quarter](what-a-restart-waited-for.md#each-heartbeat-is-read-once) later |
| A node without a standby asks every bucket for snapshots | One listing for each bucket | Left |
