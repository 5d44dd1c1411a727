# The history check, on batch jobs, the placer and logs that move

An independent model-run test. The tester had written none of the product, and then wrote the nine-line fix for the one fault that it found.
No run lost or doubled a row.

## The promises

| feature | what is promised | judged before | judged now by |
| --- | --- | --- | --- |
| positions | a read since one gives exactly the new rows | yes | `SinceGivesExactlyTheNewRows`, now through the Python client too |
| transactions | a commit is whole and in order, the cursor matches the rows, a fenced commit stores nothing, and a repeat succeeds | no | `CommitsAreAtomic`, `CursorsMatchCommits`, `FencedCommitsStoreNothing`, `LastCommitsAreRemembered` |
| the whole job | each input row counts in one commit, despite kills and second copies | no | `JobsHandleEachRowOnce` |
| reading Parquet files | the rows are the same however they travel | yes, but nothing showed that it happened | the checks of reads, with the nodes' counters |
| relayed and joined appends | an acknowledged batch appears once, in order, with its cursor | the same | the checks of writes. Some jobs now pace their batches, so that they join |
| the placer | a node that lost its claim commits nothing, and all work finishes | only if a fault happened to hit it | four faults aimed at it |
| logs that move | no acknowledged write is lost | no | a slow bucket |
| listing | it agrees with earlier creations and drops | yes | `ListingsAreComplete` |

The new faults take the places of five old ones, so a round has as many as before.

## The runs

Each had three nodes, fresh random draws, and four cores for cluster and load together, on a crowded machine.

| run | what it had | seconds | rows | commits, and fenced | log moves | result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | placer faults and a slow bucket, before logs could move | 83 | 11,768 | 26, 15 | 0 | false alarm 1. Its record passes the mended judge |
| 2 | the same, with ballast and two commits of over 10 MiB | 116 | 13,995 | 15, 28 | 0 | passed |
| 3 | the same faults, a flood, and logs that move | 136 | 1,477,911 | 25, 16 | 9 | **failed**: [a stored commit was called not stored](../../bugs/table/earlier-commit-called-not-stored.md) |
| 4 | part 3/3 of the faults, TLS and deletion | 474 | 39,023 | 90, 50 | 9 | passed |
| 5 | part 2/3, with the fix | 247 | 31,667 | 54, 40 | 12 | stopped after its last fault, to free the machine. No alarm except that it did not end |
| 6 | part 1/3 | | | | | stopped before its load began |
| 7 | ten kinds of fault, a flood, and listing without log writes | 347 | 4,150,952 | 60, 44 | 22 | passed |

Run 7 shows that the new paths were taken:

| what | count | from |
| --- | --- | --- |
| appends sent to a node that the client did not take for the owner | 8,227 of 38,459 | a temporary counter around the Python client's router |
| joins | 1,023, of 5,702 batches | another, around its pipeline |
| nodes becoming the placer | 9 | their logs |
| two placers at once | for about 3 s, while one was isolated | `tidewater_placer` was 1 on both in alternating samples |
| rows sent as Parquet, and left to signed URLs | 2.6 and 2.5 million | the nodes' counters |
| jobs killed as they committed | 9 | the record |

## Two false alarms

1. `HistoryIsWhole` and `MaintenanceKeepsTheRows` took a staged commit for maintenance, since it adds no generation, as docs/base-tables.md says.
   They now allow such a snapshot only if it adds as many rows as a commit to that table had.
2. All three of the suite's own runs failed `TablesExistUntilDropped` on reads since a position. Each of their 11 refusals came after the
   receipt's `readable_until`. `ReceiptsStayReadable` now judges these reads, and the three records pass.

## Not judged

- Two changes that followed run 7, and touch transactions: "Stop three answers of success that left rows out" and "Move a cursor without rows only
  when asked to, and list the open faults". The load never sends other rows under a used handle, so it missed the fault of that kind that the first mends.
- Waits. Run 4 was crowded throughout, and no other whole run had a limit. In run 7 some reached 10.4 s with no fault on, just after restarts, which is
  over the suite's 10 s. Cold nodes under a flood on four cores may explain that, but it was not shown.
- Whether the suite takes longer. Run 4 waited 181 s for deletion. The suite's three runs of the old load waited 12, 20 and 140 s, and took 260, 290 and 434 s in all.
- That several log writes were in flight at a fault. Nothing counted them.
- `bad_position` for a wrong position, deleting a transaction, parts that expire or pass between holders, restores and `accept-loss`.
- The Java client, the command line, load balancers, expired URLs, upgrades, and more than three nodes.
