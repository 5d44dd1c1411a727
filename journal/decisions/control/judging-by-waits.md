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

## A slow node accuses later

On four real nodes that all ran 20% of the time, the first false death came 3.5 s in. The old allowance looked only at the loop, which was 0 to 110 ms
late at most ticks, while pings took 0.4 to 4.8 s. The allowance now follows the worst of a node's own queues and its neighbours' median answer:
eight times whatever exceeds 200 ms. Bursts on the same nodes kept answers near 30 ms, so a frozen node is found as soon as before.

Refusing outright while lagging was the simpler rule. But a survivor that always lags would then never replace a frozen node.

The simulator still lost 12 claims, just after the crawl. Peers' handshakes had queued behind clients', and three nodes took that for a cut. A real node
counts that queue as lag and the simulated one did not, so I mended the simulator. A peer whose own pings arrive no longer counts as long silent either.
