# A node earns its load: it warms up before it joins, and is ready only with its share

*Why did a rolling restart stall writes?*

## The problem

A rolling restart under the reference load (`roll`) had 11 to 19 seconds with an append p99 over 1 s, and bursts of 3.2 to 6.6 s against a calm 1.4 s.
The timelines showed why. A restarted node reported ready as soon as its port opened, so the next node was stopped while the first was cold and empty.
Being empty, it got nearly all of that node's shards, and half of its connections. Its own warm-up and every taken shard's chores ran beside them.
It then sat at 3.6 of its 4 cores for over 24 s. A cold JVM needs about three times the CPU of a warm one for the same work.

## What a node does now

1. **Before it binds its port, it reads the heartbeats** (`ShardOwners`). If other nodes hold the newest claim of every shard, and the cluster has 1,000 tablets
   or a core's worth of load, it warms up. It looks again four times a second, and joins at once if one of those nodes drains, restarts or falls silent.
2. **The warm-up has two scratch nodes with TLS** (`ScratchCluster`), where it had one without. So it also covers handshakes, relays, replay, hand-overs and the standby.
   It then waits up to 4 s for the optimizing compiler's queue. The heap is touched meanwhile.
3. **It is ready once the placement has settled and it has caught up** (`Health`), or 30 s after it joined. The next node's shards then find two nodes with equal shares.
4. **It is catching up** (`CatchUp`) from when it takes a shard until it has been calm for 2.4 s. That holds back merges by age, the sweep for maintenance, the check of packs,
   the reading of every table's metadata and a background warm-up. The state has an allowance of 30 s, which refills while it is off.
5. **A stopping node finishes a burst first,** in the first 4.8 s of its stop. **A new owner copies its shards' packs** into its cache, every shard's newest first,
   and reads the metadata of often-merged tables first.

## Measured

Single runs on a quiet 32-core machine, `--deployed`. The second row is `roll` shortened to 112 s, with a burst every 20 s. It had points 1 to 4, and also
cheaper passes, commits and connections, so its calm burst is quicker. The points were not timed apart at this size.

| | seconds with an append p99 over 1 s | longest gap, s | bursts' p99, s (the first is calm) | one restart, s |
| --- | --- | --- | --- | --- |
| before | 18 | 7.9 | 1.50, 6.56, 4.90, 1.48 | 15 |
| after | **0** | 0.9 | 1.02, 1.80, 1.64, 1.77, 1.88 | 36 to 38 |

An earlier prototype timed two of the points alone, on three nodes of 2 cores at a fifth of the load. Putting off the warm-up and the chores took the slow seconds from 18 to 10.
Warming up before joining took them to 5 and 4. Point 5 has only simulator tests, which show that the burst is finished and that no pack is read in one.

**The aim of 1.6 times a calm burst was missed in that run, at 1.84.** A restart now takes 37 s, and for about 25 of them the cluster has two nodes, so most bursts meet only two.
With 0.3 s of a burst spent waiting for the store, and 2.8 free cores on each of two nodes where there were 3.2 on each of three, such a burst should take 1.5 times a calm one at best.
A team that needs more can add a node before it restarts the others.

## Options

| option | verdict |
| --- | --- |
| Ask a peer for the status, in place of reading heartbeats | Not built. After a restart of every node the peers accept connections and answer nothing, so each start would wait for a timeout |
| Bind the port first, and keep clients waiting during the warm-up | Not built. A refused dial costs a client nothing, and a silent one 2 s |
| Use the node's own certificate for the scratch nodes | It names another host, and the JDK cannot make a certificate. So `ScratchCertificate` writes one, in 60 lines |
| Limit how many of a stopping node's shards an empty node takes | Not built. Shards already come one at a time, and the harm was that the taker was cold. If an operator does not wait for `/readyz`, the empty node is the only one with room |
| Hold back every round of maintenance while catching up | A simulator test failed: a table whose owners each last a second got no round. Only the sweep over all tables is held, and a round that a commit asks for is not |
| After catching up, rest for as long as it took | A newcomer's second batch of shards would come within the rest. Hence the allowance |
| Hold back every merge by age | It would break `merge-age`. A merge waits only while it can still meet that, or if the outage has broken it already |

## Not covered

The scratch cluster's store is in memory, so the warm-up does not run the S3 client. That code is compiled from the start-up cache's profile once the first shard comes.
A node that is killed and back within about 3 s may find its own heartbeat still holding the newest claims, and then joins cold.
