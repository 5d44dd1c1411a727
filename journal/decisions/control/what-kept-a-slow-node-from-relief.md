# What kept a slow node from being relieved

Three scenarios missed the aim of 5 s, although their simulated twins passed. Each had a cause of its own. [The rules](judging-by-waits.md) are otherwise as before.

## A minute's amnesty for everybody

One run of `link-lossy` served the node's tables 8%, and moved nothing. The same code, run again, relieved it in 5.1 s. So a veto had come and gone.
The second run's timeline showed which: the warm-up burst at second 6 kept appends waiting for 4 s on every node. Four seconds of that count as "most nodes are behind",
after which nobody was set aside for a minute. The first run's logs were not kept, so this is an inference, but the simulator does the same.
A large cluster is behind whenever all its jobs connect.

The amnesty was there for the last nodes to catch up. It is now theirs alone: a node loses it when it is first prompt again. It also lasts only twice as long as the shared trouble did,
since that is what a backlog is in proportion to.

## The measure

| fault | cause | now | the slow node's last answer in the finite simulator, s |
| --- | --- | --- | --- |
| A node that stutters | The pings between its pauses are quick, and hid the slow ones. Above a quarter of the samples it was never set aside | An answer stands for as long as it took, up to 400 ms | 5.1, now 4.3 |
| Two of four crawl | A verdict needs all three watchers. The window was 50 ticks, and a slow watcher's ticks are late | A sample stands for the ticks that were missed | 5.5 and 6.7, now 5.3 and 5.1 |
| The same | The first to be found gave a shard to the second, which took another second to give it up | A node whose upper quartile stands out takes no shards from an emptied one | not measured |
| A bad link, with two of four shards idle | An idle log counted as a prompt one, so "most logs" were never late | While several logs are late, idle ones are left out | never relieved in one seed of `LoadedPlacementTest` |
| Pauses that pass for deaths | Each death wiped the node's record | Only a restart does | no change. Found by reading |

A bad link cannot be relieved in much under 4.5 s, since a stall of 4 s must move nothing, and until then the two look alike.

## A cluster that is too small moved a shard

`LoadedPlacementTest` failed on its third seed. Three seconds into a flood of three times the capacity, no node had been late for long enough to count as full. Shards' loads are means
over half a minute, so they showed a tenth of the truth, and one node seemed to have room. A node that is offered more than its capacity just now is now full.

My first try was to price a taker by the higher of its two loads. That stopped the move, but not a split.

## Lost: relieving a slow node in a busy cluster

A node that is offered over half its capacity is never set aside. I tried twice to narrow that. The figures are takeovers in `aHeavyUnevenLoad`, at three quarters of the capacity.

| spared | takeovers, by seed |
| --- | --- |
| past half its capacity, as kept | 13, 14, 15, 24 |
| past all of it, or half while its load rises | 32, 45, 61 |
| past half, with a lasting load a tenth over the median node's: "Try emptying a slow node in a busy cluster" | 9, 14, 20, 24, 69, 93 |

The last two cascade, since each emptied node pushes its takers over the edge. Real clients hold their batches back once a node is late, so a broken node should soon measure under half. That was not measured.
