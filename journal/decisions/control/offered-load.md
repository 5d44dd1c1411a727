Superseded in part by [one placer](one-placer.md), which runs this rule and replaces the halving of capacity.

# One rule for placement

*When does a shard move, and who watches whom?*

## The problem

Load counted what a node had stored, so a node that was choking looked idle and was given more. Six mechanisms corrected for that:
a measured capacity, strain, a wait for unevenness, shedding, a cold period and votes to split. Shards still changed hands 48 times in
one run of `beside-a-backfill`, on idle cores, because the rule evened out load whether or not anybody was short of anything.

## What replaced them

| question | answer | why not the obvious one |
| --- | --- | --- |
| What is load? | Appends as they arrive, stored or not | It left the manifest. A new owner takes the figure from the last owner's status |
| What is capacity? | A constant for each core | Measured capacity fed on itself, and measured the neighbours on the host |
| What is evened out? | The share of the hash space, plus load above half of capacity | Below that, load delays nobody. The hash space predicts the next burst, which load does not |
| When is a node full? | When the loop, or most of its logs, queue for 400 ms | Back pressure hides offered load too, so delay has to be its own signal |
| What about a slow link? | A node that is full at a low load, among peers that are not, halves its capacity | The same rule then moves its shards, and there is no second way to give one up |

The wait before a failing node is given shards again is still there, inside `Standing`. I found nothing simpler that keeps a crash loop
or a slow link from drawing shards for ever.

## What the closed loop showed

`LoadedPlacementTest` offers real nodes an uneven load at three quarters of their capacity, and makes a node's log writes queue while it
has more than it can carry. The rule had passed its tests on a model. With 8 nodes in the loop:

| version | takeovers in the first 120 s | in the next 90 s |
| --- | --- | --- |
| the rule alone | 78 | 9 |
| judge "full at a low load" by the last 5 s, and count the taker's load 10% high | 21 | 1 |
| 5% while shards are moving and 20% once they rest, for splits too | 28 | **0** |

The second row also has smaller batches, and so less noise, and takeovers include the children of splits.

1. **A slow average made overload look like a bad node.** When load arrived at once, a node was full while its 30 s average was still low.
   It halved its capacity, and sank its neighbours.
2. **A band is not hysteresis.** Moves stop when every candidate just fails the test, so the least noise sets one off, at any width of
   band. The test has to get stricter after it has been passed.

Load that stops and starts moves nothing more, because a peak takes five minutes to fade. At three times capacity nothing moves at all.

## Where it does not settle yet

The same test, at three quarters of capacity, with the busiest tables a third of a node each:

| nodes | takeovers in the first 120 s | in the next 90 s | the busiest node, of its capacity |
| --- | --- | --- | --- |
| 8 | 28 | 0 | 0.90 |
| 30 | 140 | 17 | 0.91 |
| 300 | 1,271 | not reached | 1.26 |

Most are the children of splits. A node that no move relieves splits again and again round its hot tables, a little at a time. At 300 nodes I suspect that no
taker has room for a third of a node, and nothing makes room; I did not confirm it. Three changes were tried at 30 nodes, and none was kept:

| change | first 120 s | next 90 s |
| --- | --- | --- |
| count the cluster as at rest after 90 s of motion | 133 to 139 | 13 to 16 |
| split only above 90% of capacity | 35 to 45 | 13 to 20, and 15 with 8 nodes |
| split above 87% in motion, and 100% at rest | 42 to 50 | 21 to 29 |

The second makes far fewer shards for the same balance, and is where I would start.

On real nodes, one run of `beside-a-backfill` split one shard late in the backfill, and moved one of its halves as the load ended. Nothing else changed hands.

## Who watches whom

With everybody pinging everybody at a fixed total rate, 30 frozen nodes of 300 took 11 s to replace. I expected to need gossip. It is not
needed if a node's heirs are among its watchers: they notice, they act, and the new claim is the news. Nodes stand in a ring, watch six
on each side, and inherit from the six before them. Heirs of one node then watch each other too, so they agree on the deal when several die.

| 300 simulated nodes | before | now |
| --- | --- | --- |
| 30 frozen nodes replaced | 11 s, until one node saw all served | 1.9 s, until the last claim |
| pings from a node at rest, each second | 150 | 140 |
| heartbeat reads with 149 pairs cut | 1,787 | 537 |
| until a far node lists the dead as silent | 11 s | 15 s |

The last row is the price. It delays only the status: a hand-over first pings its target.

## Counts at 300 nodes

These counts come from the real nodes in the [simulator](../../../docs/testing.md#the-simulator):
`mvn -pl proof/simulator -am test -Dtest=ScaleTest -Dnodes=300 -Dsurefire.failIfNoSpecifiedTests=false`. Each is the worst second's.

| phase | takes | pings from a node | heartbeat reads | heartbeat writes |
| --- | --- | --- | --- | --- |
| growing from 3 nodes | 20 s | 424 | 594 | 300 |
| at rest | | 140 | 0 | about 100, by arithmetic |
| 149 pairs cut from each other | | 190 | 537 | 336 |
| 30 nodes frozen | 1.9 s until every shard has a new claim, 15 s until every node lists them as silent | 213 | 3,408 | 192 |
| draining back to 3 | 32 s until the three have noticed | 238 | 656 | 3 |

A node is watched by twelve others at any size, and those take its shards, so a failure is mended as quickly as in a small cluster.

## A hundred times the main load

That is 600,000 jobs, 40 million rows a second, 3 million tables and 200,000 checkpoints at once. This is arithmetic, for 300 nodes
and 1,200 shards.

| what | at a hundred times | verdict |
| --- | --- | --- |
| a burst's uploads | 200,000 × 4 PUTs, at 3,500 a second for a bucket | 230 buckets for 1 s. They can be added as the cluster grows |
| log writes | 1,200 × 10 a second, which cost $216 an hour | they stay in the first buckets, and need four. A cluster that began on one meets **the first wall** at about 80 nodes |
| a node's connections | 9,900 from jobs, and up to 300 peers | fits 20,000 descriptors |
| routes | about 90 KB, sent whole on each new connection: 60 MB from each node for a burst's 667 clients | fits, but grows with the cluster |
| a frozen node | 1.9 s | fits |
| the hot table | 5 million rows a second are 60 merges a second, all published by one home | not measured |

The first wall gives way if S3 splits the bucket by prefix, as it does under lasting load. To be sure, create such a cluster on four buckets or more.
