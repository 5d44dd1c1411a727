# 12, 24 and 300 small nodes in trouble, on one machine

## Real nodes

Single runs of `scripts/trouble` on a quiet machine of 32 cores, several side by side, with two nodes to a core. All read back the right rows: every table in `kill-third`
of 12 nodes, and a tenth of them elsewhere. Waits are p99s in seconds. There was no control, so the calm burst is the same run's, at second 20.

**At 12 and 24 nodes the normal load already took 94 to 99% of the nodes' cores,** against 80 to 85% at six. More pings and more relayed appends are my guess at why. So these clusters
had no room for trouble, and `kill-third` was an overload too. Use `--rate` next time.

| scenario | nodes | served | appends before; during; after | burst: calm; in the trouble | back in | claims lost |
| --- | --- | --- | --- | --- | --- | --- |
| `link-lossy` | 6 | all | 0.5; 5.2 for its tables; 0.6 | 3.7; 5.6 | 0 | 0 |
| `two-crawl` | 6 | all | 0.7; 4.8 for theirs, 3.7 for others; 0.5 | 3.7; 4.6 | 0 | 2 |
| `rolling-restart` | 6 | all | 0.7; 0.91; 1.01 | 4.1; 5.3 | 0 | 0 |
| `all-crawl` | 6 | 20% | 0.7; 37; 9.5 | 3.9; 24 | 13 | 0 |
| | 12 | 13% | 1.4; 36; 8.4 | 6.2; 23 | 13 | 0 |
| | 24 | 5% | 1.8; 50; 23 | 7.0; 35 | not in 40 | **13,** with 66 takeovers |
| `node-crawls` | 12 | all | 2.0; 4.1 for its tables; 1.4 | 8.4; 12.0 | 0 | 4 |
| | 24 | all | 2.6; 4.2 for its tables; 1.0 | 10.6; 13.4 | 0 | 5 |
| `bucket-narrow` | 12 | all | 1.2; 4.6 for logs there; 0.9 | 7.3; 16.1 | 0 | 0 |
| | 24 | all | 2.1; 5.1 for logs there; 1.0 | 10.1; 16.0 | 0 | 0, with 12 takeovers |
| `kill-third` | 12 | 84% | 3.2; 9.6; 11.9 | 11.2; 34, for others too | 36 | 0 |
| | 24 | 83% | 10.9; 21; 13 | 28; 28 | not in 40 | 2 |

A slow node's own claims count as lost when its heirs are quicker than it is.

**Open: what moved shards in `all-crawl` of 24.** Nobody counted as dead, and the logs were not kept. Either nodes reported the store lost, or stragglers were set aside, which
[the narrower amnesty](what-kept-a-slow-node-from-relief.md) could allow. The simulator, with 24 nodes, serves 46% and moves nothing. If it is the amnesty, I would end it by a node's upper quartile and not its lower.

Three runs gave no usable figure. `overload-twice` was cut off by my time limit. The host starved the other two: `node-stutters` served everything, with waits of 6.6 s, and
`cold-restart` passed its checks, with a write gap of 59 s that includes the outage of 10.

## 300 simulated nodes

They do not get stuck, as had been feared. All 300 stay in touch, no claim is lost, and after 20 s each has a shard. But the first few nodes had taken up to 65 shards each, and only
15 shards move in a second. After 30 s the fullest had 37. At that pace the cluster would settle in about a minute. I stopped there, so it carried no load.

A simulated second took about 34 s on a shared core. Over a quarter of that was outside the test's thread, presumably in the collector, and nearly a quarter was nodes surveying the cluster. Every node
surveys every shard after any change, so the whole cluster's work for one move grows with the square of its size.
