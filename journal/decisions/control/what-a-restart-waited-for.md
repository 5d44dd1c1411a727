# What a restart, a kill and four marginal tests waited for

*Why did one node of thirty take a minute to roll, and why did four tests come close to failing?*

## A minute to roll

These are the phases of one restart on [thirty machines](thirty-nodes-after-the-cheaper-paths.md), from the nodes' logs. The node had no start-up cache. **Neither change below has been run on such machines.**

| phase | s | what it was | change |
| --- | --- | --- | --- |
| handing five shards over | 2.8 | | none |
| the rest of the stop | 6.8 | Clients are sent away over 4 s, so that their handshakes do not come at once. The port then allows 2 s for last answers | None. No writer waits meanwhile |
| the JVM | 1.0 | | none |
| testing the store | 12.5 | About 9,500 GETs of heartbeats, by the code's arithmetic, from a cold JVM. The node ran out of patience, and logged that a sound bucket was down | About 2,400 |
| warming up | 12.3 | It is what keeps a cold JVM from stalling writers | none |
| taking four shards | 8 | One at a time | none |
| **waiting to be ready** | **22** | Nothing moved | It no longer waits for the whole cluster |

### Ready on its own share

A newcomer was ready once the cluster was *settled*, which asks that every node be fit for more shards. Up to four of the thirty were drained at a time, so a node waited out its limit of 30 s.
Three nodes had never shown that, and a first guess, that shards came too slowly, was wrong.

| option | verdict |
| --- | --- |
| A shorter limit | It would report a node ready in the middle of taking its share |
| Work the share out from the status, in `Health` | A second copy of the placer's rule |
| **Ask the placement about this node alone** | Kept. The node must be fit for shards, have none on its way, and lack no more than the placer's band. Half of the nodes, not counting it, must be fit and able to carry the load |

The last condition keeps three nodes as they were: while one of the other two is unfit, the next may not stop. By the log above, the node would have been ready about 20 s sooner.
In a small roll of three real nodes, the first was still ready only after its fourth shard, by under 3 s.

### Each heartbeat is read once

To tell a bucket from its copy, a start compared each bucket with the first in both directions, with two GETs for each node each time. Half of all those went to the first bucket.
It now reads every bucket once, and shares the first one's reading. Readings of different moments can disagree about a sound bucket, so a disagreement only starts the old, ordered comparison for that node.
A bucket that was down at the start is compared with a fresh reading. A test counts the reads. Each bucket's chain is also three round trips shorter, which is about 0.1 s of `cold-restart`'s 10.6 by arithmetic, and was not timed.

Sampling a few nodes would be cheaper still, but a copy is shown only by a node that is running, and the sample might have none.

Two other ideas for `cold-restart` were not built. The tests' writes cannot be hedged, since a late second copy would land after its deletion and stay. Touching the heap during the start would compete with the replay for the lock on the address space, and only a full-size run could judge that.

## The history check's 9.6 s

`history-run-1` allows a checkpoint 10 s with no fault on. CI had kept no record, so I read one from an earlier run on eight shared cores, whose longest wait was 10.5 s, and made one on four.

| median, in s | eight cores | four cores |
| --- | --- | --- |
| a seal | 0.51 | 0.60 |
| a `moved` reply, for which a node does nothing | 0.30 | 0.20 |
| **a refused dial, in which no node takes part** | **0.40** | **0.21** |
| from a reply to the same thread's next call | 0.12 | 0.09 |

On eight cores none of the 25 longest waits met a queued pass. The four longest were of a table with five tablets, which the checker seals and watches one by one: ten calls or more, of about a second each.
**So most of that wait is the checker's own.** It is one Python process with 100 to 500 requests open, each on a thread. Refused dials come during faults, when it is busiest, so they overstate its usual delay.

One cause was that its recorder noted a call's time, and then waited for the lock under which the record was compressed. No change to a node could shorten that, so the check was wrong.
One thread now compresses. The limit, the load's pauses and the moments at which calls are stamped are as before. These are single runs of the same nodes, on four crowded cores:

| | longest wait, s | checkpoints' p99, s | a refused dial, median s | from a reply to the next call, median s | batches acknowledged |
| --- | --- | --- | --- | --- | --- |
| before | 15.1, which fails | 10.3 | 0.21 | 0.089 | 6,798 |
| after | 7.1 | 6.4 | 0.08 | 0.014 | 9,293 |

The clients wait less for themselves, so the cluster gets a third more batches. Runs differ, so not all of that gain need be the change's: a pair of 60 s with a scratch version of it gave 6.4 and 5.2 s.
The checker still delays itself when 700 requests are open. It has not been run on eight quiet cores since.

The 15.1 s had a second cause, which is the product's. A cold node inherited five shards, and its 28 to 40 passes went through its one worker at under two a second.
With no more workers than cores, a pass holds its place from its first read until the loop hears that it is encoded. The check sets `workers=3` so that checkpoints queue, and by default a node has 21.
Limiting only the slices that compute would end that. It was not built, since the record from eight cores does not show the queue, and the pool's tests rest on the present rule.

## Two tests that failed once

- **`test_stalled_rewrites`** has the store refuse a rewrite, reads the table with Spark, and then expects `tidewater status` to succeed. After 30 s of refusals the node rightly reports stalled maintenance, and on a crowded machine Spark took that long.
  A pause of 35 s reproduces that. The test was wrong, and now requires the verdict to be unhealthy exactly when the status names that stall.
- **`TidewaterOverHttpTest`** left no log or stack of its hang. I ran its five cases 408 times in random order on full cores, and read the client's download and its shared threads for a lost wake-up. Neither showed anything, so **its cause is unknown.**

## A kill in a burst

| run | longest append or gap, s |
| --- | --- |
| the simulator, three nodes with cores to spare, three seeds | 0.30 to 0.54 |
| real nodes at 8% of `dense-kill`, with the store and the load on the same four cores, which were full | 1.74 |
| of that, from the signal until the last shard was served | about 0.7 |

So the protocol leaves no pause to remove, and the rest is the heirs' CPU, as [the trace](../speed/where-a-kill-costs-time.md) found. That trace had left one change to be timed on a quiet machine: an heir tells 64 sockets a tick of new routes, and not all in one turn. **It lost.**
It is 61855066c, and was reverted. These are runs of `dense-kill --deployed` on 32 quiet cores, in this order. The control was a build with tracing and other work on checkpoints, and not the change's parent.

| | checkpoint p99 | append p99 | longest gap, ms |
| --- | --- | --- | --- |
| with it | 2,375 | 789 | 1,888 |
| without | 1,916 | 609 | 1,334 |
| with it | 2,248 | 796 | 1,946 |

So the aims of 1.5 and 1.2 s are still missed. The trace's other untimed change, more room on the connections between nodes, is the next to try.

## The known stalls

A simulated node can now read its logs while it joins, as real ones do. That alone took the append p99 after a restart of all nodes from 5.06 to 4.86 s on the first seed, against a limit of 5.
Five more seeds gave 5.19, 5.24, 6.23, 4.82 and 4.93 s. So it is still a known issue, and its test now runs up to twelve seeds, where it would have passed or failed by luck. Only that test and the new one start nodes so. With every simulated node doing it, 560 of the 561 scenario and session tests that I ran passed. The other counts reads of a snapshot by any node, and a restarted node then makes one. A hundred fresh seeds passed that way too.

A flood into most tables gave 5.01 s against 2, and the crawl of all nodes still serves 63% against 60%. I found no small change for them, or for the restart of a third, and built none.
[The earlier leads](when-all-are-behind.md#what-is-left) stand.

## Four changes that had no test

Each test was seen to fail with its change taken out.

| change | test |
| --- | --- |
| pauses in touching the heap | `HeapPagesTest` |
| fewer probes of many buckets | `ManyBucketsTest` |
| a successor's rounds of reading | `PreparedReplayTest` |
| reading logs while joining | `ColdRestartTest` |
