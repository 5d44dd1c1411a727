# Passes on the standby, or quicker draining

*Should a slow node lend its passes to its standby, or give up its shards?*

## The problem

In `slow-node`, one of three nodes gets 40% of its processor time from two seconds before a burst. Its third of the checkpoints took 5 s, while the other two nodes had cores to spare.
A pass needs only a tablet's rows, and the standby has the packs. So the workers could be one pool for the whole cluster. [An earlier try](idle-nodes-take-passes.md) sent the rows and took the files back, and was dropped once passes had become cheap.

## The two designs

| design | how it works | commit |
| --- | --- | --- |
| lending | A starved owner sends the standby a pass's pack ranges, its unpacked rows and a key prefix with a new upload number. The standby makes and stores the files. The owner commits them, so R8 holds. After a failure the owner runs the pass itself, under another number, so R12 holds | "Try running a starved owner's passes on its standby, in place of draining it" |
| draining | The placer [drains a starved node within a second](../control/why-a-node-is-slow.md) | kept |

## Measured

The simulator's form of the workload, on three seeds. These are the burst's p99s, in seconds.

| design | p99s, from best to worst |
| --- | --- |
| neither | 3.07, 3.17, 3.57 |
| lending | 1.57, 1.67, 1.69 |
| draining | 1.63, 1.77, 1.87 |

The simulator flatters lending. It prices a pass at 7 ms and a commit at nothing but its requests, where a real pass is now about a third of a checkpoint's 6 ms.

On real nodes, each row is a single run of `slow-node --deployed`. Times are in seconds.

| design | size | checkpoint p50 | p99 | longest gap in writes |
| --- | --- | --- | --- | --- |
| release 0.4's, which drains after 4 s of waits | full, on a quiet machine | 1.38 | 4.83 | 4.53 |
| lending | full, on a host that withheld 2 to 4 of 32 cores | 1.34 | 4.14 | 3.68 |
| draining | full, on a host that withheld 4 of 32 cores | 3.46 | 4.35 | 5.03 |
| draining | 8%, on four crowded cores | 0.63 | 0.93 | 0.59 |

**Neither design met the aims of 2 s at full size, and draining was no better than lending there.** Both full runs were on crowded hosts, and neither was repeated.

In the small run the placer's verdict came 1.0 s after the crawl began, and the last shard was served again at 1.6 s, before the burst. I expected the same at full size, and so a p99 like that of `dense-kill`, 2.3 s.
Instead the sound nodes were half idle for the first 5 s, so the verdict or the takeovers came late. That run's logs were not kept. These are my guesses, of which none was tested:

- A node must lose twice as much as the median node's worst fifth of a second, and a placer that loses 40% of any fifth writes no map. A crowded host can bring about either.
- The slow node's socket threads are full at this load, so its report may have queued there.
- A standby that had dropped its copy of a log would have had to replay all of it.

## The choice

Draining, by reasoning and by the small run, until a quiet machine has timed both. Lending moves only the passes. The handshakes, the commits, the log and every append stay on the slow node, whose appends waited over 1 s for ten seconds on end.
It also needs a new call between nodes, and a helper that pauses could upload a file long after the owner has given its number up. Lending would help where draining cannot: a node that turns slow in the middle of a burst, or a burst that falls on one node's tables.
Neither was measured.
