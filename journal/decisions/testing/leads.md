# Leads about nodes, the log and the store

*How was each lead about nodes, the log and the store settled?*

Independent model-run tests and readings of the code left these suspicions. This is how each was settled. Those about clients and readers are in `leads-of-clients.md`.

| lead | outcome | where |
| --- | --- | --- |
| A stopping node deletes its heartbeat though its positions are not stored | Real, fixed | `SpareEvidenceTest.aNodeThatCannotStoreItsMarksLeavesItsHeartbeat` |
| A heartbeat of format 1 cannot show a short log | Real, fixed | [The upgrade](../../bugs/log/short-log-unseen-at-the-upgrade.md) |
| A rolling change of `history` or `retention` deletes early | Not so: expired files wait like any others, and each log object carries its writer's retention | [N34](../../bugs/table/n34-shorter-retention-deletes-receipts.md) |
| A long `retention` blocks other deletions | Real, fixed for files that one owner makes and replaces | [Later files](../../bugs/table/long-retention-holds-later-files.md) |
| Clients accept a foreign cluster's routes, or the warm-up's node | Real, fixed | [N1](../../bugs/control/n1-stranger-at-a-reused-address.md) |
| With bucket 0 down, a survivor counts itself cut off | No longer so: it reads its silent peers' spare heartbeats, and they count as dead. Peers of the last release have none, which is N46 | `BucketDownTest.theOnlyNodeThatStillRunsServesWithoutTheFirstBucket` |
| A split moves tables into a lost bucket | Real, fixed | [Splits](../../bugs/log/split-into-a-lost-bucket.md) |
| A lost added bucket hangs tables that have no file there | Real, fixed | `BucketDownTest.tablesWithNothingInALostAddedBucketFinishTheirCheckpoints` |
| A survivor's replays have no bound on memory | Real, fixed | [The last survivor](../../bugs/log/survivor-replays-everything.md) |
| A child's first snapshot overflows an `int` | Real from 1 GiB, fixed | [Large snapshots](../../bugs/log/snapshot-over-a-gibibyte.md) |
| A hung cache disk blocks packs, and a read-only one stops the start | Both real, fixed | [Hung](../../bugs/server/hung-cache-disk.md), [N43](../../bugs/server/n43-no-start-on-a-full-disk.md) |
| A crash before a trim leaves an idle shard's log | Real, fixed | [Trims](../../bugs/log/trim-cut-short.md) |
| `Shard.usesPacks` is quadratic | Real, fixed: it looks keys up in a set | No test, since only its speed changed |
| `verify` listed 7 and 13 strays after fault runs | Not traced. Strays cost only storage, and one way to make them is known | [K31](../../bugs/shard/k31-late-uploads-stay.md) |
| Two nodes on one address look healthy | Real, fixed. One of them stops | [One address](../../bugs/control/two-nodes-on-one-address.md) |
| An `Error` in a step of `Async`, `allOf` or the store is swallowed | Real, fixed | [Errors](../../bugs/server/errors-vanish-in-futures.md) |
| A slow bucket takes the workers, the maintenance and the memory of the others, and hung reads hold a rescue's turn | All real, fixed, except for the memory of passes that wait for packs | [Slow buckets](../../bugs/shard/slow-bucket-holds-up-the-others.md) |
| A bucket that returns while the first is down stays unusable | Real, fixed | [Returning buckets](../../bugs/store/returning-bucket-waits-for-the-first.md) |
| A body of 64 MiB is parsed before it is refused | Real, fixed. It ended a small node | [Huge texts](../../bugs/server/huge-text-ends-a-small-node.md) |
| A woken owner says that the store has lost an object | Real, fixed | [Woken owners](../../bugs/repair/woken-owner-blames-the-store.md) |
| `sweep-interval=999999d` does not start | Real, fixed | [Durations](../../bugs/server/never-as-a-duration.md) |
| 40 commits pass without maintenance while owners change | Real, fixed | [Maintenance](../../bugs/table/no-maintenance-under-churn.md) |
| Replies wait for their budget for ever, and `read_tablet` and `convert_rows` count against none | Real, fixed | [N26](../../bugs/server/n26-large-replies.md) |
| A trickled frame or a stalled body holds `request-memory` | Real, fixed | [K27](../../bugs/server/k27-credit-held-by-pings.md) |
| After a takeover or an alter, a batch of 32 MiB is validated on the loop | True of the native format, and left: it delays other calls once for each tablet, and changes no answer | `RowChecker.checkOnLoop` |
| A starting node's 503 is not in Iceberg's form | Real, fixed | [The catalog](../../bugs/server/starting-node-catalog-error.md) |
| `accept-loss` keeps trash that a sibling filed for inherited packs | Real, fixed | [K5](../../bugs/repair/k5-trash-of-a-lost-part.md) |
| `verify` faults a mended table for ever | Real, fixed | [False faults](../../bugs/repair/verify-finds-false-faults.md) |
| `verify` passes a damaged `mirrors/1/cluster` | True, and left: it is a copy, which every node that starts writes again | `SpareRecords` |
| `accept-loss` does not mend an old claim that is lost | Real, fixed | [Old claims](../../bugs/repair/lost-old-claim-unmended.md) |
| A node starts with an expired certificate, or an `advertise` that leads nowhere | True, and left: its peers cannot reach it, so it is never ready. A cluster of one node has no such check | [Unreachable nodes](../../bugs/server/unreachable-node-looks-healthy.md) |
| `verify` calls live files safe to delete | Real, fixed: nothing is called safe | [N9](../../bugs/repair/n9-children-of-a-damaged-parent.md) |
| Another cluster's second bucket is accepted | Real, fixed | [N5](../../bugs/store/n5-wrong-second-bucket.md) |
| `table locations` reads a short log, and fails for one damaged shard | Real, fixed | [Locations](../../bugs/repair/locations-of-a-short-log.md) |
| A lost `buckets/N` is not named | Real, fixed | [Lost records](../../bugs/store/lost-bucket-record-unnamed.md) |
| Folder markers make a shard `corrupt` | Real, fixed | `SalvageTest.foldersThatACopyingToolLeftAreNoDamage` |
| A total outage pages nobody | Real, fixed | [Alerts](../../bugs/server/total-outage-pages-nobody.md) |
| Maintenance that always fails is no stall | Real, fixed | [Upkeep](../../bugs/server/failing-upkeep-looks-healthy.md) |
| A home that cannot publish is only `degraded` | Its merge counts as stalled after 30 s | `StallTest.aMergeWhoseUploadHangsWithoutFailing` |
| `accept-loss` does not say that a table loses rows | Real, fixed | [Kept rows](../../bugs/repair/loss-told-as-kept-rows.md) |
| `--restored` misses a lost data file or manifest | Real, fixed | [K7](../../bugs/repair/k7-torn-backups.md) |
| A paused node's snapshot lands beyond a restored log | Real, fixed | [Late snapshots](../../bugs/repair/late-snapshot-beyond-the-leap.md) |
| A slow clock gives a `readable_until` in the past | Real, fixed | [K13](../../bugs/table/k13-wrong-clocks-shorten-receipts.md) |
| `bucket add` takes a prefix inside the cluster's | Real, fixed | [Nested buckets](../../bugs/store/bucket-inside-a-bucket.md) |
| Dropping tables of 0.1.0 leaves files behind | Did not reproduce. A real 0.1.0 node made seven tables: empty, unmerged, altered, of two tablets, of 130 commits, and one that it dropped just before it was killed. After the upgrade and the other six drops, nothing was left under `objects/`. A damaged table's older files do stay, by rule R12 | `Intents.withFolders` |
| A writer that outlives a restore which undid a schema change gets `bad_rows` or `bad_request`, not `stream_fenced` | Real, and left. The rows are refused either way | |
| `verify` and the simulator's auditor ignore log position 0 | True, and no replay reads it. Both now require a trial's zeros there | `DamageTest.positionZeroMayHoldOnlyATrial`, `AuditorTest` |
| A dropped table's copies are not checked for damage | Real, fixed | [Dropped tables](../../bugs/repair/dropped-tables-copies-went-unchecked.md) |
| `bucket add` takes a prefix that holds a backup | True, and left. The backup still restores, and later runs say why they need another prefix. Refusing every prefix that holds other objects would turn away good buckets | the test that saw it |
| A repeated HTTP replacement leaves a replaced row in a staged part | Not run again. It was seen in an upgrade, and below level 4 a repeat does stage its part again, which is a known issue. The manual says that copies remain in uncommitted parts | by reading |
| `bucket-moved` while a bucket is down | Real, fixed | [A missed move](../../bugs/control/a-move-that-a-bucket-missed.md) |
| A second process at a live node's address switches off the check for copies | Real, fixed but for the first 50 beats | [A second process](../../bugs/control/a-second-process-hid-a-copy.md) |
| After `restore --yes`, a scan since a position differs from its model by three rows | Did not reproduce with the same seed, in twelve restores. A lost delete gives just that: a delete moves no position, so its rows come back as old ones, which that model took for new | `test_rows_whose_delete_was_lost_are_not_new_at_a_position_from_after_it` |
| A restored manifest list's bounds name an erased partition | Ruled out. A removal's last snapshot has no manifest with a deleted entry, so no bounds cover one | `test_a_restored_table_names_no_partition_that_had_been_erased` |
| `restore --from` a cluster cannot see what the nodes' disks show | True, and left. The command needs no node, so the manual says to start every node once first, which stores what its disk shows | by reading |
| `--dropped N` counts anew after each backup | True, and left. N is a place among the drops, and one run keeps to the table with which it began | by reading |
