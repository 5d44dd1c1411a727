# Empty probes passed slow buckets, so the placer blamed sound nodes

Under a doubled load, [six of thirty real nodes were set aside](../../decisions/control/frozen-starved-and-full-nodes.md#the-cascade), most for log writes of over 1.2 s. The guess was a slow store.
The simulator had not shown it because its rig has four buckets, where most nodes have a log in each. With the real run's eight buckets to three nodes, it does.

## The cause

A node's wait for a bucket is held against the middle node's wait for the same one. Among many buckets the others have no log there, so they probe it. The probe was empty, and passed a bucket that was short of bandwidth.
A node's logs tend to lie in neighbouring buckets, so a run of slow ones strikes all the logs of some nodes. Emptying those cures nothing, since the logs stay where they are.

## The fix

Where a doubting neighbour's log waits over 200 ms, a node with no log there probes with as many bytes as its own middle log last wrote. One probe has at most 1 MiB, and a round, every 1.2 s, 4 MiB.
Those bounds are reasoned: 48 unbounded probes would double the log traffic of a node in a slow store. The simulator's writes are too small to reach them. A calm cluster sends no probe.

Each slow bucket below carries half of one log's traffic, for 30 s. Each cell is one simulated run: nodes set aside; takeovers; share served; append p99 in s. A share over 1 includes a backlog.

| nodes; slow buckets | before | lost: a node's slowest log speaks where it has only a probe | sized probes |
| --- | --- | --- | --- |
| 6; 11 of 16 | 2; 15; 0.71; 31 | 0; 0; 0.61; 31 | 0; 0; 1.10; 5.4 |
| 6; 12 of 24, as in `CascadeTest` | 2; 14; 0.68; 30 | 0; 0; 0.77; 30 | 0; 0; 1.09; 5.0 |
| 12; 16 of 32 | 3; 25; 0.77; 30 | 4; 48; 0.79; 30 | 0; 0; 1.06; 5.0 |
| the same, seed 2 | 4; 52; 0.79; 31 | 3; 25; 0.72; 30 | 0; 0; 1.06; 4.9 |
| 12; every other one of 32 | 0; 0; 1.03; 25 | the same | not run |

The last column is a first version, which left its bytes in the bucket and had no bound on a round. The kept one repeated the third row's figures.
The loser is in "Try letting a node's slowest log speak where it has only a probe". I had assumed that most nodes would have one slow log, which neighbouring buckets make false. Both rules together gained nothing more.

I had not expected shorter waits. Presumably the empty probes also made slow buckets look quick to logs that were seeking a better one. I did not trace that.

**The real run was not repeated,** so this is a cause of such a cascade, and only probably the cause of that one. Neighbours whose own writes are much smaller still understate a bucket's trouble.

One real `link-lossy` with the fix, at 0.4 of the load, emptied the right node about 5 s in and served its tables. It reported no time of recovery. Its cores were shared with a test suite, and appends' p99 was 2.2 s even before the fault.
