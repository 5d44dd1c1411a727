# Late copies of requests undid an accepted loss

Both fixes [were later replaced](a-fence-for-sleepers-without-timing.md), which closed what they left open.

**Found by** seeds 4102122 and 4101431, the only failures among 10,000 new ones.

## An owner whose segment landed again

**Cause.** A claimant's link was lost with the log's end, while the claimant stood still. `accept-loss` bars each segment of which it finds something, and it found nothing of this one.
A late copy of the link then landed at its free position. The node woke, read its link back, and answered from a history that no replay reaches. It would have acknowledged rows there.

**Fix.** `Pauses` counts each time that a node's loop has stood still for 2 s. The next write of each of its shards then also lists the snapshots, and finds the command's.

| option | why not |
| --- | --- |
| the command plugs every lost position | It cannot name a lost segment, whose last writes may land again too. And each plug stays for ever |
| list in every check | One more request at a write's price, each second, for every shard |
| list in a segment's first check, and after any 2 s without a write | Built first, and not kept in history. Every takeover and every quiet shard paid for it. `TroubleTest` replaced a stuttering node in 5.19 s against a limit of 5, and `ScaleTest` counted 281 pings against 270. Whether the listings or only the changed draws did that was not found out |
| wait for the listing however long it takes | `RefusedListingsTest`: a store that refuses listings must still take writes. So it has 300 ms |

**Left open.** The same late copies still mislead a node whose clock stood still with it, or whose one listing takes over 300 ms. A listing of tables does not make this check.

## A table that was made again under its id

**Cause.** The loss took a table's creation, and a client that was still retrying made it again with the same id. Nothing then tells its tickets and positions from the lost table's.

**Fix.** The command leaves a tombstone at the home of each lost table whose id it can see, in another tablet or in the log beyond the hole.

**Left open.** A table of which nothing is left can still come back, which is a known issue. Seed 4206918 met it after the fixes: an old position passed in the new table, and the scan since it skipped 8 rows.
Numbering each new table by the cluster's incarnation would close that, but a tablet that is installed later must agree with its home, so it needs a stored field.

The simulator had gone on expecting the lost table's rows. It now counts them as given up, so they must never come back.

**Tests.** `LateCopiesAfterALossTest`. Its four cases failed before the fixes.
