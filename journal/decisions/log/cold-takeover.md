Superseded in part by [following the log](following-the-log.md). The heir still copies packs.

# Rows after a takeover

*Where does a new owner get its rows?*

## The problem

A node that dies in a burst leaves a third of the checkpoints to nodes that have none of their rows. The new owner must
replay up to 8 s of log, and then get each tablet's rows out of packs that only the dead node had cached. In `dense-kill`
that is 3,500 to 5,300 GETs, against a limit of 5,500 a second.

## Options

| option | idea |
| --- | --- |
| ranges | each pass reads its own range of each pack |
| prefetch | the new owner fetches every pack whole, in parallel pieces of 4 MiB, and passes wait for them |
| race | the same, but a pass whose pack has not come reads its ranges |
| standby | each node follows the log and caches the packs of the shards that it would be dealt if their owner died. The owner's status gives the log's end, so this costs one GET for each object and no LIST |

The last three are in commit 08abf04, "Try whole-pack prefetch and a warm standby at takeover". Choose one there with
`--node-jvm-flag=-Dtidewater.warmUp=standby`. They never ran under the simulator.

## Measured

`dense-kill`, on a 32-core AMD EPYC machine that ran nothing else, with a fresh seed each time. Each row is one run, and
every run passed its checks. Times are in ms. Append p99, cores, memory and dollars are from before the burst. *Takeover*
is the slowest of the dead node's shards, and *GETs* are those of the last ten seconds.

| option | checkpoint p50 | p99 | write gap | takeover | GETs | append p99 | cores | MiB a node | $ an hour |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *passes encode, at 33bfeaf* | | | | | | | | | |
| ranges (the host was busy) | 2,570 | 3,959 | 1,393 | 701 | 4,219 | 385 | 4.1 | 5,060 | 6.02 |
| prefetch | 2,505 | 3,746 | 1,693 | 567 | 1,404 | 283 | 3.3 | 4,854 | 6.24 |
| race | 2,941 | 4,276 | 2,079 | 927 | 1,637 | 288 | 3.2 | 4,941 | 6.17 |
| standby, first version | 3,969 | 6,214 | 2,767 | not kept | 2,981 | 421 | 4.3 | 6,134 | 6.21 |
| *passes encode, at 4dce03c* | | | | | | | | | |
| ranges | 2,073 | 3,447 | 1,219 | 604 | 4,114 | 290 | 3.2 | 4,855 | 6.12 |
| prefetch | 2,449 | 3,889 | 1,440 | 922 | 1,478 | 293 | 3.3 | 4,992 | 6.16 |
| standby | 2,140 | 3,322 | 970 | 314 | 1,821 | 467 | 4.7 | 6,178 | 6.30 |
| standby | 1,918 | 2,931 | 1,236 | 643 | 1,815 | 277 | 3.9 | 6,116 | 6.18 |
| *passes [copy pages](../shard/rows-to-columns.md), at 20cb3ff* | | | | | | | | | |
| **ranges** | 1,183 | 2,650 | 1,854 | 882 | 5,308 | 294 | 3.6 | 5,176 | 5.99 |
| standby | 1,169 | 1,856 | 1,262 | 420 | 1,826 | 649 | 4.9 | 6,219 | 6.25 |
| standby (the host was busy) | 1,307 | 1,849 | 1,638 | 510 | 1,920 | 317 | 4.4 | 5,958 | 6.26 |

Runs of one option differ by about 400 ms at p99, so only the standby's last gain and the first version's loss stand clear
of the noise. Prefetch was not run again with pages.

## Wrong guesses

- I expected the GETs to be the bottleneck, and prefetch to win by cutting them to a third. It cut them and gained
  nothing. The store never throttled a request in any of these runs: the two survivors were short of CPU, and a whole
  pack is mostly rows that nobody has asked for. Here 23% of the rows are in the checkpointed tables. In `full` it is about one table in
  fifteen, and the packs hold ten minutes rather than one, so `dense-kill` flatters prefetch.
- The first standby was the worst of all. When a node dies, each survivor becomes the heir of all the other's shards, so it
  began to replay them and fetch their packs in the middle of the takeover. The second version starts no new follower
  for 10 s after the number of nodes changes.
- I expected a standby's takeover to be nearly free. It still lists the snapshots and the log, claims, and lists again, so
  it only halves.

## The first choice

Ranges. Once passes copy pages, the standby is faster after a kill: 1.85 s against 2.65 s, with a shorter write gap. But it
paid all the time: 0.7 to 1.5 more cores, which broke the limit of 4 in four runs of five, and about 1 GiB more a node.
That left the project's aim, 2 s while a node dies, missed by half a second or more.

## A cheaper standby

I traced every step of `dense-kill`. Times are in ms from the burst's start, on a busy machine:

| kill | counted as dead | snapshots read | serving | the dead node's passes start, median | published, median / 98% |
| --- | --- | --- | --- | --- | --- |
| 300 | 678 to 764 | 919 to 1,101 | 1,310 to 1,545 | 1,850 | 2,258 / 2,579 |

Two things were news. A killed JVM took 0.4 s to close its port, and nothing useful happened meanwhile. And snapshots are
3 to 6 MB, mostly rows logged while the last pack was being made, so reading one took as long as reading the log.

Following the log was the dear part of the old standby, and it saves least. So the heir now keeps only what is cheap:

- It reads each new snapshot, whose position is in the owner's status. That also names the packs.
- It copies those packs one piece of 8 MiB at a time, into spare room in the cache, and not during a burst or a takeover.
- It reads the log when a ping has gone unanswered for two ticks. Reading is harmless, so it need not wait to be sure.

Orphans used to go to the nodes with the fewest shards, which would have made the same three nodes heirs to all of 30. They
now go by rendezvous hashing. Two smaller changes apply with or without a standby: a broken connection is pinged again at
once, and a seal goes ahead of the 2,500 appends that were held during the takeover, so that its pass starts a log write sooner.

`dense-kill` on the quiet machine with the store in memory, alternating, at de12ba0:

| | checkpoint p99 | write gap | GETs | steady cores | MiB a node |
| --- | --- | --- | --- | --- | --- |
| `--set standby=false` | 2,161; 2,918; 2,376 | 1,520; 2,037; 1,645 | 3,154; 5,063; 5,139 | 3.2; 3.4; 3.2 | 5,150 to 5,350 |
| **standby** | 1,812; 1,926; 2,022 | 1,466; 1,250; 1,284 | 2,208; 2,002; 2,270 | 3.8; 3.6; 3.6 | 5,530 to 5,740 |

After a pause, a takeover now takes 100 to 200 ms from the verdict.

**Its first version gained nothing.** In an earlier sitting, on a day when that machine's load generator took 40% more CPU, it
gave 2,570, 3,387 and 4,481 against 3,047, 3,572 and 3,156. The trace showed the two survivors finding *each other* late every few
hundred milliseconds, and each reading the other's logs in the middle of the burst. A call from a peer now counts as an
answer, and a log is read at most once in five failure timeouts. Cheaper polling in the event loops came between the two
sittings too, so I cannot say how much of the difference is that fix.

I also expected it to cost 0.25 cores. It costs 0.4, and doubles the cache.

## The choice

The cheaper standby, by default. It takes half a second off the burst and stays under 4 cores. Ranges remain for whatever the
heir lacks, and for nodes that are short of CPU or disk and turn `standby` off.
