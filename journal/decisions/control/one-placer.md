# One placer and a stored map, in place of ten judges

## The problem

Six classes decided who claims a shard, and four whether a node should shed, each from its own view. A node judged itself by its loop and
its logs, so one that ran 15% of the time called itself steady while its appends were 20 s late. Relief also needed nine in ten peers to have
no checkpoint queued, so a burst forbade it. [The first design](placement.md) had refused a leader because a wrong view only costs a move.
These classes were the other cost.

## The design

Nodes measure and report. `Placement` turns the reports and the last map into the next map, with no clock and no I/O.
Whoever wrote the newest map is the placer. [How it tells a slow node](judging-by-waits.md) has an entry of its own.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How is the map stored? | Numbered whole maps, each written with put-if-absent. Four are kept | A shard's log. It brings snapshots, replay and fences that are never deleted, all to protect a history that the map does not have |
| How is it claimed? | By writing the next one | A lease, which costs writes at rest and needs a clock |
| How do nodes hear of it? | Its number rides in pings, and each node reads it once | Polling, which is on the bill at rest. Sending it in pings, 1,200 shards at a time |
| What if a map is stale? | A move names the epoch that it ends | "The owner is whom the map says". Without a placer, a standby would hand a shard back to a node in a crash loop again and again |
| Where do routes come from? | Still from what holders say | From the map. Every takeover would then wait for the placer and the first bucket |
| Who places a stopping node's shards? | That node, by the same function | The placer alone. A stop would need a second path for when there is none |
| Who relieves a slow node? | The takers claim at once, and the slow node closes when it hears | A hand-over, which queues behind the writes that are stuck |
| Who judges the placer? | Its first neighbour runs the same test, and writes the map if the placer fails it | |

A map that lands in a trimmed hole makes its writer a second placer until it hears a higher number. That costs at most some moves.

**The level and the buckets stay in `cluster`.** They decide safety, must be known before a node writes anything, and have a copy in the second
bucket. The map may be lost or deleted at any time. One object would have had to keep the stricter promises, with more code.

## What stayed outside the placer

- **Whether the store refuses this node** (`StoreAccess`). The bucket in question may be the map's. It is one class where `BucketWatch` and
  `Handicaps` were two, and judges only failures. `Trials` remains as the maker of its requests.
- **A node that is cut from most others** still gives up its shards by itself, since its reports reach nobody.
- **The rest after a failure** (`Setbacks`) is timed by the node that failed. A time in the map would be read by another node's clock.
- **The levelling rule** and its constants are [as before](offered-load.md), but for a wider band at rest. The band had followed the mean load, so it vanished
  in a pause of 30 s, and one seed of six moved a shard back.

`Rescues` gave turns to takeovers from nodes without a store, because a store that is slow for all silences nodes by turns. One condition
replaced it: a node that every bucket has lately kept waiting leaves live holders alone. `OverloadTest` and `RescueTest` pass unchanged.

A standby that is merely full now inherits what it has followed. [Passing its turn](recovering.md#a-full-heir) had sunk the other survivor before, and
one that is really slow is set aside within seconds anyway.

## It did not get smaller

The aim was far less code. Counting `control` and the node's classes that move shards, 4,041 lines with 47 constants became about 4,560 with 45. Ten classes went.
But the map, its election and the measuring of waits are new, and each fault that an old judge handled still has its test, and so its code. `Membership` alone is over 700 lines.
I would next move its judging of cuts into the placer, with reports in the heartbeats.
