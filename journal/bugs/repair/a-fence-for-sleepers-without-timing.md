# What still got past an accepted loss: a sleeper's clock, and a table without a trace

Both were [left open](late-copies-undid-an-accepted-loss.md) as known issues, and this replaces both of that entry's fixes.

## An owner whose clock stood still

**Cause.** `accept-loss` cannot bar a segment whose end it does not know. If late copies of the lost objects land, their owner reads them back and acknowledges.
The first fix listed the snapshots after a pause of 2 s by the node's clock, and gave that listing 300 ms. Reproduced in the simulator, a stopped clock and a listing that hangs each lost an acknowledged row.

**Why a request is needed.** A node whose clock stood still has no local sign of its sleep. So each write must be followed by a request that sees something which the command wrote.
The three that it made all named keys in its own segment, which the command may not know.

**Fix.** After its bars, the command stores `mirrors/<bucket>/ended/<first shard>/<incarnation>` in every bucket. Every check of a log reads that key, beside the write.
`Pauses` and the listing are gone. If the store then loses the new snapshots and the bars, owners are refused every write, so the command counts such a shard as unfinished.

| option, none of the others built | why not |
| --- | --- |
| read the key once a second | A tenth of the cost, but the second is the node's own. It would close only the slow listing |
| go by the `Date` of the store's answers | That survives a stopped clock, but assumes that the command takes longer than the interval |
| drop one of the two read-backs in exchange | Each catches a winding back at a time that the other misses |
| one key that holds the newest incarnation | A late copy of an earlier run's write would put it back |
| one key for the whole cluster | Every log would depend on one bucket, and share one prefix's limit on requests |
| one key for each shard | The command does not know the children of a split that left no trace |

**Cost,** by arithmetic: one GET for each log write, which is $0.17 an hour for 12 busy shards. It runs beside the PUT. No stored record has changed.
S3 answers a GET of a missing key with 403 if the caller may not list. So there, a cluster whose nodes have all lost that right now stops taking writes, where it used to go on without trimming. That was not tried on S3.

## A table that is made again under its id

**Cause.** Positions, tickets and tokens all started from the table's id and zero, so a table that a late creation made again repeated the lost one's. Seed 4206918 skipped 8 rows.

**Fix.** They start from the shard's incarnation: the timeline's branch, the base of generations and the token counter. Such a table is then like one that lost all its rows and kept its creation.
Where no loss was ever accepted the incarnation is 0, and nothing changes.

The earlier entry thought that this needed a stored field, so that a tablet which is installed later agrees with its home. It does not: the command installs every tablet of every table that it keeps,
and calls between shards are refused across incarnations. So a table's tablets are all made in one. The search of the log beyond the hole for ids is gone.

| option, neither built | why not |
| --- | --- |
| the node mixes the incarnation into the table's id | A repeat and a tombstone are both recognised by the id that the client drew |
| a creation names its incarnation | Released clients do not |

**Cost.** After a loss, new tables show long generation numbers, as those that lost rows already did.

## The simulator had stopped judging such a table

The earlier fix counted a lost table's rows as given up, "so they must never come back". But the table also stayed marked as being dropped, which excuses rows that come back,
and acknowledged rows that were never stored. It is now excused only while it is absent.

`WokenChildTest` had one case that wound the bucket back between a pack's upload and its record, once the extra read had shifted the draws. The auditors, which are not told, blamed the node for the missing pack. It now waits for the record first.

**Tests.** `LateCopiesAfterALossTest`, of which four cases failed before, and `RepairTest.aClusterThatHasLostAllOfARunButTheEndOfItsIncarnationIsGivenAnother`.

## A side effect: pings in a shrinking cluster

With the draws shifted, `ScaleTest` counted 271 pings a node in the worst second against a limit of 270. Counted by cause, about 7,900 of 13,000 were announcements between two nodes that were both stopping.
Those now wait for the next tick, and the figure is 107.
