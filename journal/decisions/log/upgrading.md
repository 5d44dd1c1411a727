# Upgrading from format 1, and letting the next change roll

Superseded by [the upgrade to format 3](upgrade-to-format-3.md) and [levels](levels.md). The claim below that a later release could roll was wrong.

*Why does the upgrade from format 1 not roll?*

## The problem

The first release said to restart one node at a time. It reads only format 1, drops fields that it does not know, and has no
way to learn what its peers can read. An old node that was handed a shard with newer objects would keep it and never serve it.

## Options

| option | why not |
| --- | --- |
| Roll: write format 1 until the last old node has gone | Two writers of packs, snapshots and keys, and the old protocol between nodes, all for one upgrade |
| A separate command that converts the bucket | One more step to forget, and nothing needs converting: format 1 is read where it lies |
| **Refuse to start beside a running old node** | Built. It costs one stop of the cluster, during which clients wait |

A new node that finds `cluster` in format 1 reads the heartbeats twice, two beats apart. If an old one has moved, it exits and
says what to do. Otherwise it writes `cluster` again in format 2, which an old node cannot read and so cannot start on.

That look is a courtesy, and safety does not rest on it (R7). A frozen old node is missed. When it wakes, its next log position
holds a claim that it cannot read, so it commits nothing. What it may still delete, trash and its ended epochs' orphans, was
garbage before and stays garbage. The one real danger was that new nodes would hear its heartbeat and give it shards, so a status
carries the newest format that its node knows, and one below the cluster's level is not heard.

The same three things are all that a later release needs in order to roll: the level in `cluster`, the format in each status,
and nodes that ignore those below the level. It writes the old format until every status shows the new, and then raises the level.

## Tried on real processes

Three nodes of the first release on two buckets, with split shards, under appends and checkpoints from its own Python client:

| step | result |
| --- | --- |
| Stop one, and start a new node in its place | It exited after 7 s, naming the other two |
| Kill two and freeze the third; start two new nodes | They upgraded the bucket and took every shard |
| Wake the frozen one | It logged that it could not take any shard |
| Start an old node | It exited: "object cluster has format version 2" |
| Read every table, and `verify` | All 513,150 rows once, no error in the client; no fault, orphan or stray |
