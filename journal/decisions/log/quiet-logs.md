# As many logs as the load needs, and quiet logs

*Why does a small cluster have three logs, and why do they skip beats?*

## The problem

A log's write costs a PUT and four GETs whatever it carries, or $0.024 an hour for each write a second. A hundred rows a second kept twelve logs writing on most beats: $1.60 an hour, a fifth of the bill of 4,000 times the rows.
An idle cluster on eight buckets cost $0.21, of which $0.14 were heartbeats.

## The figures

Dollars an hour for requests, with `--deployed`, one run each on four shared cores. So the counts can be trusted, and the waits less.

| load | 0.4 | now | target |
| --- | --- | --- | --- |
| reference, with restarts, twelve logs (the default) | 8.27 | 4.33 counted, **4.55** lasting | 3.50 |
| the same with six logs | | 3.21 counted before the heartbeats were trimmed, **3.30** lasting | 3.50 |
| a hundred rows a second | 1.60 | **0.23** | 0.30 |
| idle, eight buckets | 0.21 | **0.060** | 0.05 |

"Lasting" adds $0.20 for the packs and merges by size that `bill.json` lacks. Maintenance is in the count. Those runs set `quiet-gather=0s`, since `bill.json` has a thirtieth of the appends, and its logs would have skipped beats that the reference load's do not.

| change | gains alone, at the reference load | from |
| --- | --- | --- |
| [versions on demand](../table/versions-on-demand.md), with rounds every 16 merges | 2.85 | the requests by purpose, before and after |
| [opens and look-ups](proof-by-a-shared-read.md) | 0.85 | the earlier run with opens |
| heartbeats in further buckets every two minutes | 0.10 | the same counts |
| trash filed once a minute | 0.07 | the same |
| six logs | 1.22 | the two runs above |

In the small cluster, three logs alone had given $0.68. The quiet pace takes their 24 writes a second to 6.

## When a log may skip a beat

| rule | what was wrong with it |
| --- | --- |
| A longer `gather` for all | Every append of a busy cluster waits longer |
| Wait for 16 appends or 750 ms | A script that waits for each acknowledgement would go six times slower, and so would the last batch before every `flush` |
| The same, but go once as many appends wait as the last write had | A steady trickle meets that count exactly, and stayed at 300 ms in the test |
| **The same, but go once the last write's writers are all back, and only after 240 writes of credit are spent** | Chosen |

The credit makes short jobs and people at a shell as quick as before. Only appends wait, so a seal, a commit or an open takes the next beat or none.
The price is the trickle's own wait: 321 ms at the median and 678 at p99, against about 150 and 350. A job that appends to such a log and then checkpoints waits that long for its own rows first.
Several writers that wait for acknowledgements but change tables at random are not recognised, and are slowed too.

Scaled-down tests were the surprise. The simulator's trouble runs, where one job stands for ten, passed for trickles after 33 s. They now switch the pace off.

## How many logs

With `shards=0` a cluster has one for each node, until its nodes average 1 MB a second of offered load or 1,000 tablets. A given `shards` means what it did. The bench and `dev` give 12, so that no split falls into a measurement.
A cluster that grows from three roots spreads its logs over fewer buckets than one from twelve, since each upper child only takes the next bucket.

Two logs a node at the reference load were to be kept only if `dense-kill` allowed. One pair was run at full size, with times in ms:

| logs | cores that the host withheld | checkpoint p99 | write gap | append p50 | p99 | $ an hour, in a run too short for versions and maintenance |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 0.9 | 1,912 | 1,912 | 199 | 962 | 3.92 |
| 6 | 0 | 2,043 | 1,350 | 212 | 664 | 2.66 |

So the kill cost six logs nothing that one pair can show, where [earlier runs](shards-per-node.md) had takeovers 0.2 to 0.6 s longer. **The default stays at four all the same, which misses $3.50.**
The median append passed its aim of 200 ms, and the checkpoints were no quicker on the quieter machine. And a calm burst, twice the load and thirty nodes, where each log would carry twice the bytes, have been run only with four.

## Heartbeats

Only a starting node read the copies in buckets after the second, to tell a bucket from its copy. At thirty nodes and eighty buckets they were 800 PUTs a second. They are now written every two minutes.
A copy at another endpoint is still refused, by the echo. A copy behind the same endpoint, which no promise covers, is noticed if it is older than two minutes, where it was three seconds.

What an idle cluster has left is $0.038 of heartbeats in two buckets, $0.011 of listing them, and $0.008 of listening for echoes. Listing less often would reach $0.05, but the level's rise counts on finding every node within a minute, and a cent an hour was not worth that.

## What is left

- Run `dense`, `twice` and two more pairs of `dense-kill` with six logs. If they allow, make `shards-per-node` 2 and the bench's first shards 6, which meets $3.50.
- A change of owner still lists every table's folder twice for orphans. One listing could serve several ended epochs, and a planned move could name the few tables that had uploads under way.
- Shards never join, so a cluster that was loaded once keeps its logs.

## Why it is off by default

It was on at first, at 750 ms. In a whole run of the tests, on a crowded machine, `ConnectLoopTest` then took 771 s, where the sink's whole suite had taken 159. Its sinks wait for each flush, and each flush goes to other streams than the last.
`QuietPace` spares a waiting writer only if it comes back with the same streams, so it can hold every such flush. One case of `TroubleTest` also failed with it, at 0.85 s against 0.5, and that rig had been given another setting.

A log cannot see whether a writer waits. So the default is 0, the rigs use the default again, and the small cluster misses its aim of $0.30 unless its operator opts in. A flag in the append that says "I am waiting" would let it be the default.
