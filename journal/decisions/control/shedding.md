Superseded by [one rule for placement](offered-load.md).

# A slow node looked like an idle one

*Why did a slow node look idle?*

## The problem

In a [run of 30 nodes](slow-links.md#relief-is-not-a-cure), a node that could not get its logs to the store kept its shards for the
whole run. I blamed the rule that a shard moves only just after a snapshot. Arithmetic on that node's figures said otherwise. Load counts
what was *stored*. The node stored a third of what a node can, and its measured slowness multiplied that by 2.2, so it weighed 0.73 of a
full node where its healthy peers weighed 0.85. Below 12 MB a second a node has no measure at all, and weighs only what it stores.

That predicts worse than had been seen: a node with a slow enough link should be *given* shards. It needed no large cluster to find out.
Five nodes of one core took 300,000 rows a second for 150 s, about 16 MB a second each to the store, and one reached the store through a
proxy that limited its bytes. At 6 MB a second that node began with 3 shards of 15 and ended with 12 of 17, storing almost nothing.

## Options

| option | verdict |
| --- | --- |
| let a log that is behind move at any moment | not enough: no move was being asked for |
| count a lagging shard as the usual load for its width | not built. It needs a measured capacity, which falls to nothing with the load, and the node looks light again once it has caught up |
| give up all shards, as a node does that loses a bucket | not built. Of three nodes, one that is a little short of CPU would overload the other two |
| hand over in the usual way | the successor's claim queues behind the writes that are stuck |
| **shed one shard every 6 s, with no last write, and take none for a while** | kept |

A node says that it is not `steady` while most of its logs are behind, which already meant "give me nothing". It sheds only while most
peers are steady, so a store that is slow for everybody moves nothing, and only while every bucket answers, since a silent one is
[judged apart](../../../docs/object-stores.md#a-node-that-loses-a-bucket). To shed is to close the log and ask the lightest node to claim it. The taker treats the owner as it
would a frozen one, so there is no new rule of safety, and it costs one failure timeout more than a hand-over.

Writers hold back behind late answers, so a choked log can have only small writes. Any write over 2 s now counts as behind.

| the slow link | build | appends unfinished 30 s after the load | append p99 | longest write gap | p99 of a burst at 135 s |
| --- | --- | --- | --- | --- | --- |
| 6 MB a second | before | 227,922 | 140 s | 150 s | 45 s |
| | shedding | 0 | 1.6 s | 4.6 s | 1.1 s |
| 12 MB a second | before | the node gathered 10 shards, and the run was stopped | | | |
| | shedding | 0 | 5.3 s | 12.3 s | 1.1 s |

These are single runs, and leave out the first 30 s, in which appends to the slow node waited up to 14 s. The milder limit does worse, because the
node takes longer to be clearly behind.

What it costs: a node cannot tell that its link has mended without trying. In those runs it was given shards again after 20 and 40 s, and
their writers waited 2 to 4 s. The pause doubles up to five minutes. With three nodes on one core each and one killed, nothing was shed in two runs. Their
append p99 was 1.2 s against 0.4 and 0.5 s before, in slow spells that came before the kill and moved no shard; I put that down to the busy machine, and did not prove it.

## At thirty nodes

One run each at ten times the load, on 60 VMs. The earlier ones were on another day, when the machines were slower, so the rows do not show the change alone.

| first shards, heap | build | shards shed | p99 of the first burst | with three killed | longest write gap |
| --- | --- | --- | --- | --- | --- |
| 12, default | `ae63d71` | | 69 s | 89 s | 271 s |
| | `784315f` | 47 | 17 s | 31 s | 165 s |
| 120, fixed | `ae63d71` | | 6.4 s | 11.4 s | 19 s |
| | `784315f` | 4 | 4.9 s | 6.7 s | 6.8 s |

I had hoped that shedding would rescue the default. It does not. With nodes at 3.2 of 4 cores and one link each, a taker has no room for a shard and its
backlog, and soon sheds in its turn: a third of the nodes were not steady at any time, and some stood empty while others held five shards. Shedding cures one bad node
among good ones, not a cluster that is too small. I had feared the same cascade with 120 shards, above all in a burst, when up to 15 nodes were strained at once. None shed during one, and three shards were shed in the half minute after the kill.

Shedding a node down to nothing is the part that I would change next. It gives up a shard every 6 s for as long as it is behind, and its backlog can take longer than that to clear.

## The link itself collapsed

The slow node's goodput did not stay at the link's rate. It fell to nothing. A request timed out after 5 s plus 1 s for each 2 MB, as if it had the
link to itself. Twenty that share a link all time out, and all start again. So a lone node on 2.5 MB a second, offered 6 for 40 s, stored almost nothing after the
first 20 s, and had not recovered three minutes after the load had ended. That is a laptop loading a file into S3.

| option | verdict |
| --- | --- |
| double a request's timeout at each try | a log write starts afresh every 30 s, and the early tries are all waste |
| one multiplier for all timeouts, doubled on a timeout | lost requests would raise it too, and then wait minutes |
| time out when no byte has moved | the kernel's buffers take megabytes at once, so the node cannot see |
| **time out only once the request's share of the link must have carried it** | kept |

`FairShare` counts the bytes that each request under way must have had: 1 MB a second over their number, or more when an answered request proves more. On a
healthy link the proof comes at once, and a lost request times out as before. So does any request while the bucket answers nothing. The same run now
stores about 1.4 MB of rows a second, besides their packs, and ends with every row and checkpoint, 127 s late at worst. A link under 1 MB a second can still collapse.
