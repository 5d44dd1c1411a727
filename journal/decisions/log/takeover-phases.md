# A takeover has five phases, and the checks for a lost store lie behind one interface

## The problem

A design review could not follow `Takeover`. Twelve of its 22 private methods concerned lost logs, undone splits or dead buckets, and it started over from five places. Nothing said where a takeover's time went, and the next job is to make it quicker.
`Membership` had grown to 818 lines and 34 public members, on five subjects.

## The loss checks

| option | |
| --- | --- |
| Retire `accept-loss`, and most checks with it | About 1,500 lines less. But a repair would then copy the whole cluster, so it was refused |
| Put the interface in `core.loss`, beside its checks | The checks replay logs, so the two packages would use each other |
| **Put `LossGuard` in `core.log`, and all that implements it in `core.loss`** | Built. `LayersTest` now fails if the log names a check |

A check answers with one of three findings: go on, start over or give up. So `Takeover` handles them all in one method, and does not know why. `Trimmer`'s two checks moved as well.
Two things stayed in the log. The search for a later owner's snapshot (`LaterOwner`) looked like a loss check, since `RollbackDetector` held it, but rule L4 needs it on a sound store. And `Replay` keeps the plain questions that the checks ask, such as `isFounded`, because they need its listings.

One order changed. The reads that check a claim always ran beside the listing of the snapshots, but their results were taken one after another, each in a later turn of the loop. The guard now judges its own without waiting for that listing.
So the simulator's histories may differ from the earlier ones. Seeds 1 to 300 passed afterwards.

## The phases

They are load, judge, claim, confirm and open. The review named four. Opening was added because it builds a shard's parts on the loop, for thousands of tablets, and the old log line left it out.
A phase can be entered many times, so `PhaseClock` adds up, and failed attempts count too. The metric is a counter of seconds and not a histogram: a node has few takeovers, and its log has each one's phases.

For whoever makes this quicker: `load` takes any replay that was begun elsewhere, so reading earlier needs no change to `Takeover`. `confirm` is one round of requests that the first write then follows. `Claims.serve` is the only place that opens a shard.

## Membership

It is now `Peers`, `Pinger`, `FailureDetector`, `PartitionJudge`, `PeerLatency`, `OwnDelay` and `OwnHeartbeat`, and `Membership` only wires them and orders their turns. Callers name the part that they ask, so no method merely forwards.
The code was moved and not changed. Four seeds, three of them with large clusters, gave the same trace line for line before and after, once objects' identity hashes were taken out. A first comparison had left those in, and seemed to show a difference.
