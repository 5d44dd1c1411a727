# The upgrade from 0.4, tried by following the changelog

*Does an operator who has only the changelog get from 0.4 to level 5 with every row?*

## What was not covered

`test_rolling_upgrade.py` and the history check roll a loaded cluster with both releases' clients. Nothing had tried zones, the new features on a mixed cluster, a backup that follows through the rise,
or connectors that keep running through it. This was an independent model-run test, with scripts that were not kept. Each run was made once, on four shared cores, at a few thousand rows a second or less.

## The runs

| run | what happened in it | result |
| --- | --- | --- |
| Three nodes on two buckets, with zones on the new ones | Python clients of both releases streamed, committed parts, replaced, repeated keyed posts, changed columns and deleted. There were three kills and three freezes, and one node went back to 0.4 on its disk | No client failed. All rows were right, and `verify` was sound |
| The same, asking each node for keys, jobs, `allow-null` and publishing rules, with no, one, two and three new nodes | | Each was refused until level 5, and worked after it. No table was left without its key |
| The same, with backups | 0.4's command began three. The new one continued two by runs, and followed the third from before the first new node until after the rise | The two that were restored equalled the cluster in all 65 tables. 0.4's command worked on the mixed cluster, and refused level 5 |
| Kafka, a Spark stream, `once` in `foreachBatch` and Flink, nodes first | 0.4's connectors ran through the upgrade. Spark was then killed, Flink stopped with a savepoint, and both went on with the new jar | Each row once |
| The same, connectors first | Kafka's tasks also ran on workers of both releases at once, and went back to an old one | Each row once |
| Buckets that killed nodes of 0.1, 0.2 and 0.3 had just left | Each was upgraded to level 5. The first two were also restored, and so was a backup of the third | All rows and cursors, by scan and by PyIceberg |

## What it found

- **Commands wrote old names.** See [names](../readers/other-catalogs.md#names). It was the only fault in the product.
- **The changelog's first step could stop an old node.** It said to add `--plaintext`, at which 0.4 exits. The variable is ignored by 0.4, so the step now names that.
- **Steps were missing** for policies that list prefixes, a retention of local times, gained `int` and `float` columns, and Java's records that gained fields.
- **One gain was overstated.** A small cluster's bill fell to a seventh only with `quiet-gather`, which had since been turned off by default.

I found the missing steps by comparing the manuals and the public signatures. I also ran sixteen of 0.4's own test files, with its Python client, against the new nodes and command line, which was the surer way:
a manual does not list all that programs lean on. Each failure that I read was a refusal that has its step, a changed message, or a test that spelt out an old name. Most were commits from a pipe.

## The fixture

`keyed-5` holds what only level 5 stores. Its job is caught between its two outputs by a store that refuses one output's metadata file. A fixture is opened long after it was written,
so its runs and deleted keys are kept for a century, and its test passed with the processes' clocks 500 days ahead. Usage cannot be kept so long, so its test moves the records to the present day.

## What is left

- `tidewater status` does not show the level. Only the nodes' logs tell that it has risen.
- A new client's text schema, or a new kind of change, gets an old node's "not in Iceberg's JSON form" or "no kind that this node knows". Neither says to upgrade.
- The drills ran without TLS, on the blob service, and with too little load for a node to warm up before it joins.
