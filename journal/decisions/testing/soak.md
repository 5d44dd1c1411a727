# Soaking months into an hour

*Does anything grow with time?*

## The problem

With the defaults a table commits six times an hour, gets its first maintenance after two hours, and has nothing deleted
for the first. An hour's soak would show only growth, and prove nothing. So the soak has a tenth of the tables and runs the
clocks faster: `merge-age` 40 s and `retention` 4 minutes make an hour into 90 commits a table, or 15 hours, at 75 commits
a second against the real 50. One node is never restarted, because a restart hides a leak.

The hour for which a snapshot is kept does not follow `retention`, so tables hold the full 20 snapshots rather than six,
and about 107 objects each.

## Rounds

| round | clocks | what it showed |
| --- | --- | --- |
| 9 minutes, 200 tables | 15 s, 90 s | Objects still rising after 36 commits a table. The plateau needs 20 snapshots, a round of maintenance and a retention |
| 43 minutes, stopped | 1 and 6 minutes | Stack traces at planned stops. The heap rose by 5 MB a minute, with no bend |
| 61 minutes | 40 s, 4 minutes | Objects level from minute 22. Backlog and waits flat. The heap still rising: it had begun before the cause was found |
| 50 minutes, with the fix | the same, and `metadata-memory` 64 MiB | The heap after a collection still rose by 1 MB a minute |
| 9 minutes, half the size, on 2 cores | the same, and 32 MiB | Passes fell behind for good. The three nodes, the store and the load need about 2.5 cores at that size |
| 73 minutes, half the size, on shared cores | the same | The live heap by quarter: 73, 101, 118 and 130 MB. Heap dumps gave the cause |
| 61 minutes, with that fixed | the same | All level but resident memory, which gained 0.6 MB a minute |
| 104 minutes, with native memory given back; cut short | the same | The live heap level at 110 to 125 MB from minute 20, and memory outside it level |
| 121 minutes | the same | In [the first release's figures](../speed/first-release.md#the-soak) |

![The third round, whose heap does not level off](soak-leaking.png)

## The heap

Resident memory says little, since the collector takes room as it likes. The least heap after a collection in each minute
is better, but also counts old garbage. We first put its rise down to that and to the metadata cache filling. A class
histogram at 18 minutes had Avro schemas near the top, but it included garbage, so we let it go. One of live objects at
41 minutes settled it: 157 MB of byte arrays beside the cache's 6,700 entries, which are bounded, and 9,100 Avro record
schemas, where a handful would do. That was [a leak](bugs-found.md#every-manifest-list-that-was-read-stayed-in-the-heap)
of 17 kB for each manifest list read. Neither the simulator, whose lake is a toy, nor any short run could have shown it.

The cache keeps the versions of tables that have moved away for two hours, so under restarts it fills to its setting. The
later rounds lowered the setting so that it would be reached in time to see whether anything else rose.

## The last megabyte a minute

We guessed old garbage, so the soak now forces a full collection every three minutes, by taking a histogram. The rise was
real. No class gained instances, yet byte arrays gained bytes, which a histogram cannot explain. Heap dumps at minutes 26
and 49, with each array charged to the fields that hold it, did: the metadata cache stayed at 27 MB, and the idle
Parquet workspaces went from 31 to 48 MB. Their buffers only grow, and compaction meets larger chunks as tables age.

The pool was bounded, by two workspaces a core of 8 MiB or more each, but would have taken days to get there. A lower
size limit would have made every large pass allocate its buffers again. Instead a workspace that has been idle for 10 s
is dropped, which leaves the few that are in steady use.

![The round whose live heap creeps](soak-creeping.png)

That round's waits are those of a busy host, with builds and tests on its cores. At minute 32 a restarted node took 28 s
to replay 83 log objects, and one table had no write acknowledged for 45 s. We put that down to the host, without proof.

## The cold start

Every node is killed and its disk emptied, with 30,000 tables and 600 jobs waiting. The slowest table first took 16 s and
12 s, against a target of 15. We read each thread's processor time every two seconds, and took a flight recording, on 8
cores that other work also used. The store was never the limit. By the time a node served its shards it had spent 6.6 s
in its event loops, 6.2 s compiling and only 2.4 s replaying.

- A ninth of the event loops' samples were in the refusal "the node is starting". Hundreds of clients arrive as the port
  opens, and every loop set up the JSON writer for it at once. It is now made once, beforehand.
- At 16 s the balancer moved a shard between two nodes that had four each, and the taker needed 4.9 s. It moved another
  back 9 s later. The loads showed only whose writers had caught up first. For its first 48 s a node now gives a shard
  only to one that has at least two fewer.

Six cold starts on a quiet machine then took 8.2 to 10.7 s, and no shard moved in the one run's two that we read through.
The balancer's weights and the clients' pacing changed in the same hour, so we do not know each change's share.

We guessed that the first node up would find the others dead and take every shard. It did not happen, since a node binds
its port about a second before it joins, so we added no wait for peers. Nodes that start many seconds apart do cause it,
and the first then serves alone until it has handed shards on.

## What the plots leave out

The longest append of each minute is about 15 s throughout, because preempted jobs stay down that long while their rows
fall due. The report's write gap leaves that time out.

## Outside the heap

With the heap level, resident memory still rose from 1,550 to 1,567 MB in half an hour, and the JVM accounted for only 8 MB of that. We
suspected Zstandard's contexts. The soak now also saves the C library's own accounts, and they show that what libraries hold is constant, at 14 MB.
What grew was memory that had been *freed*: glibc keeps each thread's greatest need in that thread's arena, and the JDK keeps each thread's largest
transfer buffer. With 137 threads the sum of those peaks takes hours to reach.

Fewer arenas would have had the loops wait for locks that low-priority threads hold. Instead the node fixes the allocator's thresholds at 1 MiB, trims every
30 s, and keeps no transfer buffer over 64 kB. Resident memory is now about 1,400 MB, and its floor gains 0.2 MB a minute in place of 0.6. Neither the JVM's own memory nor the libraries' grows.

## Two hours

The longer run raised three doubts.

- **CPU doubled.** So did the load generator's and the blob service's, for the same work, while requests to the store stayed at 478 PUTs a second.
- **The live heap went from 101 to 130 MB,** by quarter, and was level for the last 40 minutes. The gain is all in byte arrays, whose number did not grow. Four or five Parquet
  workspaces were in use throughout, and compaction met larger files, so 6 MB more in each would explain it, within their limit of 8 MiB. No heap dump was taken to confirm that.
- **Two counts rose.** Ended epochs in the upload ledger went from 38 to 259: they are kept for 24 retention periods, which is 96 minutes here. Cached packs went from 74 to 213: those
  of a shard that has moved away stay until `cache-size` pushes them out.

Two hours are 30 hours of merging at the default pace. They cannot rule out a leak of 0.1 MB a minute.
