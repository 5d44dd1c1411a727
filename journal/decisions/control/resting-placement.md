This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line.

# A placement that comes to rest

## The problem

[The one rule](offered-load.md) ends only if its inputs stand still, and a measured load never does. The first cure was a timer: shards
counted as at rest after 20 s without a change of route anywhere, and the test for a move then became stricter. In a large cluster some
route is always changing. At three quarters of capacity, 30 simulated nodes made 133 takeovers in two minutes and 15 more in the next 90 s.
300 nodes made 1,271, and left one node at 1.26 of its capacity.

## What replaced it

The hysteresis moved from the rule to its input. A node *states* its shards' loads, and keeps those figures until its total has been a fifth
higher for two half minutes, or a fifth lower for ten. Half minutes end by the wall clock, so all nodes' figures are of the same time.

| went | came |
| --- | --- |
| two allowances for noise, the rest timer, the watch on a rising total, the fading peak | `StatedLoad` |
| three reasons to split: too wide, too heavy, stuck | one: the node is well above the mean, and can give nothing away |
| a child starts with half of its parent's load | the parent counts its two halves |

I considered a dead band for each shard. One shard's noise is too large a part of its load, so the band would have hidden 40% of a node.

## What each change gained

`LoadedPlacementTest` on 30 nodes. A seed draws the tables, and the moment in the half minute at which the load begins. *Late* is after 120 s.
A *return* is a shard going back to a node that it had left.

| version, each on top of the last | seeds | takeovers | seeds with a late one | with a return | busiest node, of its capacity |
| --- | --- | --- | --- | --- | --- |
| the rest timer | 2 | 133 | 2 | not counted | 0.92 |
| stated loads | 40 | 15 to 54 | 0 | 2 | 0.85 to **1.01** |
| a band that widens with the mean load | 15 | 23 to 43 | 0 | 1 | 0.88 to 0.97 |
| load counts by its square | 16 | 27 to 47 | 0 | 1 | 0.86 to 0.97 |
| the band widens twice as fast | 25 | 15 to 39 | 1 | 0 | 0.86 to 0.99 |
| no going back; whether a shard divides is judged once | 40 | 28 on average | 2 | **0** | 0.93 at most, in the other 38 |

1. **The node at 1.01** had little of the hash space, which bought it room for load. Near capacity, load has to outweigh space.
2. **A return was a real improvement** each time: the giver had since shed more than it needed to. I found no rule without memory that
   forbids it, so each node remembers who gave each shard away. My first version remembered for ever, and a slow node could not be relieved, because
   all its peers' shards had once been its own. The memory now ends when a load or the cluster's capacity changes.
3. **The late split in the fifth row** was noise after all. A shard was 7/8 one table, give or take, and after 84 s it seemed not to be.
4. **The two late seeds in the last row** are not noise. Two busy tables lay so close in the hash space that parting them took five splits, 10 s
   apart. Both ended within 15 s of the limit. Splitting at a chosen point would end that, but shards are named as halves.

The final rule also splits for a full log only as [below](#on-real-nodes). These runs of it used fresh seeds, except one of those at 300.

| nodes | seeds | takeovers | seeds with a late one | with a return | busiest node |
| --- | --- | --- | --- | --- | --- |
| 3 | 40 | 1 on average | 0 | 0 | 0.90 at most |
| 8 | 40 | 4 | 0 | 0 | 0.93 |
| 30 | 40 | 16 | 0 | 0 | 0.97 |
| 300, by the last row above | 4 | 259 to 300 | 3, with 2 to 4 each | 0 | 0.90 to 0.96 |
| 300 | 3 | 160 to 179 | 0 of the 2 that ran on | **1** | 0.93, 0.98 and **1.16** |

So 300 nodes come to rest, but not faultlessly. A run takes 40 minutes, and I did not trace the return or the node that was still overloaded at 120 s, which ended its run.
A node remembers only a shard's last giver, and splits that part two close tables take 10 s each, so I would look there first.

## On real nodes

- **Catching up looked like load.** After a restart, writers offer two or three times their rate for half a minute, and three shards split for it. That is
  why a rise must last two periods.
- **`beside-a-backfill`** moved no shard, where the first release moved 48. But its two backfills hash near each other, and their shard split four times
  for being more than one log can carry. Their batches go past the log, so only the bytes that go through it now count. The next run moved and split nothing.
  In one before it the store stalled with its machine, and a node gave up its shards for buckets that a peer seemed to reach.
- **A node that has just started** was handed five shards in four seconds of a rolling restart, while it compiled, warmed up and greeted thousands of writers. It fell silent
  and counted as dead. Its capacity now comes over a minute, and its warm-up waits.

The price of resting is a slow answer: a real rise in load moves nothing for 30 to 60 s, and a node can drift a fifth above its figure unseen.
