# Telling a slow node from a slow cluster, a slow bucket and a busy node

[The placer](one-placer.md) empties a node that is much slower than its peers. Doing that wrongly is worse than doing nothing, since the rest
then carry more.

## The measure

Each node samples, ten times a second, how long each neighbour's answer to a ping is taking, and how long its own log writes are taking in each
bucket. It reports the lower and the upper quartile of the last 5 s. A node stands out if its *lower* quartile is four times the median node's
*upper* one. So the first node to show a shared trouble is no outlier, and nor is one that is full by turns. The memory is in the reports, so a
new placer can judge at once.

A slow watcher finds everybody slow, so over two thirds of a node's watchers must agree. An idle node has no log writes to compare, so the
neighbours of a node whose logs are late probe the same buckets.

## What went wrong on the way

| version | what happened | now |
| --- | --- | --- |
| Log waits had no limit, and probes gave up at 2.4 s | With a bucket down for all, the node with logs there stood out after 10 s | Both stop at 2.4 s |
| A lost ping counted as a wait | A node behind a firewall was set aside twice, and then rested for 5 minutes | Pings that are lost while the peer does not lag are a cut |
| A resting node came back whenever most others were full | The burst brought the crawling node back: 10 takeovers in place of 4 | They must be behind for 4 s, outside a burst, and its upper quartile must be prompt |
| A first rest of 20 s | A node that is slow only under load had its shards again within half a minute | 38 s |
| Answers had to take 100 ms | A real node that ran 15% of the time measured 110 ms. Sound ones measured 3 to 7, and up to 46 while all jobs connected | 60 ms |
| Writes had to take 400 ms | A write's age is a sawtooth, so a simulated lossy link was relieved after 5.1 s | 200 ms |
| Any outlier was emptied, up to half of the nodes | **A cascade.** After all six simulated nodes had crawled, the last two to catch up were emptied. Their backlogs made the takers outliers in turn: 73 takeovers, and no recovery, where doing nothing recovered in 27 s | Nobody is set aside for a minute after most were behind, nor for slow answers under 1.4 shares or four times the load. A third at most. No takeover in that run |

The three guards of the last row went in together, so none has a gain of its own.

**A busy node.** I first spared a node past half its capacity only if it was also busier than the median one. But loads of the last few seconds are too
noisy to rank: in `LoadedPlacementTest` a node at its capacity measured 0.76, as did the median. Two seeds of six made 40 and 59 takeovers, where the others
made 6 to 17. Any node past half its capacity is now left to the levelling. So in a busy cluster a slow node is emptied only once it takes in less than that.

**A flood.** Seven seconds into `overload-twice` on two real nodes, one answered in 124 ms and was emptied onto the other, which was as flooded. Late answers now
count for nothing while a node has twice its usual load, and one of two nodes must take 400 ms. That run was not repeated.

**Relayed calls** count as answers, less 1.2 s, while the peer has no other reason to keep them waiting. They changed no figure of the simulated crawl,
where pings show the trouble first. They catch a node whose pings are prompt and whose appends are not.

## A slow node accuses later

On four real nodes that all ran 20% of the time, the first false death came 3.5 s in. The old allowance looked only at the loop, which was 0 to 110 ms
late at most ticks, while pings took 0.4 to 4.8 s. The allowance now follows the worst of a node's own queues and its neighbours' median answer:
eight times whatever exceeds 200 ms. Bursts on the same nodes kept answers near 30 ms, so a frozen node is found as soon as before.

Refusing outright while lagging was the simpler rule. But a survivor that always lags would then never replace a frozen node.

A real run then lost two claims with nobody counted dead. The only other way to lose one is to report the store lost, so I take it that three seconds without CPU for the store's
answers did that. The same allowance now applies there, and the next run lost none. Flow control changed between the two runs as well.

The simulator still lost 12 claims, just after the crawl. Peers' handshakes had queued behind clients', and three nodes took that for a cut. A real node
counts that queue as lag and the simulated one did not, so I mended the simulator. A peer whose own pings arrive no longer counts as long silent either.

## On real nodes

Four nodes shared two cores of a crowded machine. Each row is one run, of builds that differ in the append path too. The calm burst is the same run's, before the trouble.
The trouble's start is known only to the second.

| scenario | their tables served | last shard relieved after, s | burst p99, s; calm | claims lost |
| --- | --- | --- | --- | --- |
| `node-crawls` | 102% | 4.5 to 5.5 | 3.9; 2.9 | 4, since the takers were quicker than its own reading of the map |
| `two-crawl` | 111% | 6.4 to 7.4 | 1.7; 3.4 | 1 |
| `link-lossy` | 117% | 5.4 to 6.4 | 4.5; 4.3 | 0 |
| `all-crawl`, without the allowance | 27% | back in 10 | 25; 3.7 | 3 |
| `all-crawl`, with relays but the old flow control | 4% | back in 20 | 26; 4.2 | 2 |
| `all-crawl`, last | 32% | back in 9 | 22; 3.0 | 0, and no shard moved |

The aim of 5 s is missed by up to 2.4 s. Four of them are the window, which is what lets a stall of 4 s move nothing. The aim of 60% for `all-crawl` is missed,
and placement is no longer the cause.
