# Nodes that were too starved to report their waits looked prompt

[`all-crawl` on 24 real nodes](../../decisions/control/many-small-nodes-in-trouble.md) made 66 takeovers and lost 13 claims, where 6 and 12 nodes moved nothing. Its logs were not kept.
The simulator moved nothing either, but it served 46% of the load and the real nodes 5%. With a crawl as deep as theirs, it sets nodes aside too.

## The cause

Nodes that were behind together get time to catch up, and that time is earned while the placer sees most of them waiting. In a deep crawl most pings time out, so the placer knows its peers
by their heartbeats, which hold no report. A wait needs two thirds of a node's watchers, so most waits read as 0. Ten nodes earned 55 s in a crawl of 30, and 24 earned none.
When the crawl ended, the last nodes to catch up were emptied. A claim counts as lost if a standby takes it before its owner has read the map.

## The fix

A node that says that it lags, and is known only by its heartbeat, counts as behind. And no node has caught up while it lags.

| 24 simulated nodes, one run each | | set aside after the crawl | takeovers | back in, s |
| --- | --- | --- | --- | --- |
| 0.4 to 0.6 cores, running 5% of the time | before | 1 | 16 | 8 |
| | now | 0 | 0 | 8 |
| 0.25 to 0.35 cores, running 8% | before | 4 | 23 | 19 |
| | now | 2 | 25 | 17 |

The second cluster is so full that it had set four nodes aside before the crawl, so it shows little. The two halves of the fix were not measured apart.

Counting every node that lags as behind would be simpler. But a burst's handshakes are lag too, so each burst could then spare a broken node for some seconds. That was reasoned, and not run.

**No simulated run lost a claim, and the real run was not repeated.** So this is a cause of needless moves after a crawl, and only probably the cause of those 13.
