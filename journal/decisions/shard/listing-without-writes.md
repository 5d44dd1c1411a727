# Listing a million tables without writing to their logs

## The problem

Listing 100 namespaces among 300,000 tables took 15 s, and every SQL engine does that when it connects. Three costs multiplied.

| cost | what replaced it |
| --- | --- |
| Namespaces were found by paging through tables, so each large one took a round of all shards: 100 rounds | `one_per_namespace`, which needs one round |
| Each page filtered and sorted all of a shard's tablets, on its loop | `TableNames`, kept in order as records are applied. It takes 32 bytes a table |
| Each page made each shard write to its log, to prove its claim (rule R6) | `ShardLog.confirm`, which reads |

They were measured together. By the count of rounds, the first gives most of the time. The last saves a PUT for each shard and page.

## Proving a claim by reading

A successor must put its link at an idle owner's next position before it serves, and that link is never deleted. So if a read that was sent after the call
finds the position free, nobody else had acknowledged anything when the call arrived. A log with records waiting is about to write anyway, and the call rides on that write.

| other option | why not |
| --- | --- |
| Answer from memory | A deposed owner that has heard nothing lists dropped tables. That is the mutation `R06-list-without-proof` |
| A lease | A clock would decide a promise (rule R7) |
| One catalog object or log | Every creation and drop would span two logs, and one shard would take them all |

Look-ups still write, since a receipt's lifetime is a promise that must be in the log.

## Takeovers

Serving a shard of 83,000 idle tables began with about half a second on the loop, judging by the gaps between one node's "serving" lines. The scrubber listed every table's objects,
the schema cache took an entry for each, and three agendas each hashed and sorted them all. Those now take a tablet when they come to it, or when it has rows. They too were measured together.

## Figures

A million tables that were never written, on three nodes of one core and 3 GiB each. Each figure is one run on a crowded machine. In all but the first row the store shared the nodes' cores.

| case | list namespaces | takeover |
| --- | --- | --- |
| `many-tables`, before the takeover's changes | 0.51 s | 4.0 s |
| the same code, standbys warm | 0.15 s | 1.2 s |
| the same code, a node killed while shards still moved to one that had just restarted | 0.33 s, 2.9 s | 3.1 s, 7.8 s |
| after the changes, standbys warm | 0.11 s, 0.14 s | 0.48 s, 0.53 s |
| `many-tables`, after them, and with the placer | 0.54 s | 3.9 s |

We first blamed the 4 s on the loop's work. Most of it was three shards of five that had no warm standby. The scenario forces a full collection to weigh the heaps, each pause of about 3 s got
its node deposed, and shards were still moving when the node was killed. So the scenario still misses its target of 2 s: in the last row, two warm
shards took 0.3 s and two cold ones 3.5 s. The rows with warm standbys are from a copy of the scenario that forces no collection.

## What is left

- A shard without a warm standby takes 1.3 s or more to load on one core, and 4 to 5 s in a new JVM. Alone and warmed up, decoding its snapshot takes 0.2 to 0.5 s and building its state 0.4 to 0.6 s. An idle table is 1.1 KB in some thirty objects, many of them empty collections.
- `containing` still tests every name, which took 1.2 s for a million.
- After a takeover the orphan sweep lists every table's folder, and the scrubber reads every table's metadata. Both are slow on purpose, but their requests grow with the tables.
