# A reading of the tests that changed with removals and the speed work

**Problem.** A test may be replaced only by one as strict, and not on its author's word. This is an independent model-run reading of the changes to existing tests,
checkers and mutation patches from the commit "End scripts/test with a digest of what failed" to "Take a moved child without the bucket of its first claim".
It also read the riskiest changes to the product against the guarantees.

**Method.** It read the diffs, and the code around them where a doubt remained. It ran five mutations against their named tests, the three tests of a slow node's relief on six seeds,
and the tests that it mended. All other verdicts come from reading. It ran no real process and no Python test, and did not judge new tests, or additions that change no old line.

## Weaker, and now mended

| test | what a broken product got away with | the mend |
| --- | --- | --- |
| `TroubleTest`, a node that crawls or stutters | After the test failed at 5.58 s, its measure was changed from the slow node's last answer to its heirs' first rows. Shards could then go back to the slow node, if the other limits held | Both measures must be within 5 s |
| Mutations `B01` and `B02` | They named the new `BackupTest.aBusyTableWhoseHomeIsReadLast…`, which passed with either applied. It left the order of the readings to the draws. The older test still failed with both | The test holds every request for the home's log, and lets the other logs be read to their ends. Both mutations fail it |
| `OutdatedFilesTest`, `MaintenanceTest` | Both came to expect shelves, so no test looked at a settled manifest. Rounds could read those again, or never renew their files | The first has a large file too, and checks both kinds |
| The simulator's excuse for `limit_exceeded` | It is right that a refusal can be on its way when the encoder is mended. But the excuse counted from the transaction's opening, so it covered a holder's later commits too. The workload stops before the mend, so little could hide there | It counts from the commit's start |

Seconds until relief, on seeds 1 to 6, against a limit of 5:

| trouble | the slow node's last answer | its heirs have logged rows in all its shards |
| --- | --- | --- |
| crawls | 4.0 to 4.5 | 4.4 to 4.7 |
| stutters | 3.9 to 4.8 | 4.5 to 4.6 |
| loses packets | 2.5 to 4.5 | 4.9 to 5.7, and not asserted |

The stuttering node's first figure moves in steps of 0.8 s, so other draws can take it past the limit again. The lossy link would miss by the second measure on two of the six seeds.

## Still weaker

| check | why it changed | what it no longer notices |
| --- | --- | --- |
| The history check's `OnlyLiveDataRemains` | The old check demanded more than the guarantees, which let an upload stay if it lands after its sweep | A sweep that comes too early. The store's trail shows the order, but not when an upload was sent, and the number of excuses has no bound. For a live owner's sweep, the simulator's `Stragglers` still requires a slow upload. An object for which no sweep looked still fails both |
| `LastingDamage`, for a table with sealed rows and files in the dead bucket | `TheRestFinishes` does not cover that table, and a node may hold back the requests by which the check knew it | That table's appends getting stuck before any request for its files is sent |
| `TableRoutesTest`, on metrics that name tables | The busiest tables are now named on purpose | Nothing else: a new test bounds the series |
| `TroubleTest`, all nodes crawling | It passes, so it is no longer expected to fail, which is stricter. But the simulated node became cheaper: a peer's handshake costs a tenth, and large uploads have their own thread. Both match a real node | Real nodes serve 20% where simulated ones serve over 60%, and no test fails for that |

A further excuse was proposed: "Count a split's child as harmed when every proof of the split is in the lost bucket". It is weaker, and the check that it changes was right.
The product waited for a bucket that a shard's log had left. The excuse stayed out, and "Take a moved child without the bucket of its first claim" mended the product.
In that commit the new proof replaces the old one, and after an accepted loss no object lies at the snapshot's position. By reading, a moved child then waits for its parent's dead bucket,
even if its first claim could be read in a third. That loses no row.

## As strict, or stricter

| change | verdict |
| --- | --- |
| Mutations `R02-acknowledge-other-rows`, `R02-store-repeats`, `R16-overtake-small-commits` | As strict. Each was run, and fails its named test |
| The simulator counts removed rows as held | As strict. A row that is both removed and present counts twice, and `Removals` requires a request for each removed row |
| A simulated delete may get `bad_ticket` after an accepted loss | As strict. The guarantees say so, and no other operation is excused |
| `Rows` goes by field id | As strict, and now covers renames and drops |
| `CheckpointTest` kills its client at three calls, not four | As strict. That is every call of a checkpoint whose tablets answer in time |
| `StreamWriterTest`, `PlacementTest`, `BucketChoiceTest`, `WarmUpTest`, `TokensTest`, `DescriptionsTest`, the scenarios' `Tap`, the bench's `StockReader` | As strict. They follow intended changes |
| The history check allows `no_such_table` for the pruners' calls | As strict. `TablesExistUntilDropped` judges those |
| `TroubleTest`'s flood needs five seeds before it counts as mended | Stricter about a mend. It is still expected to fail |
| `HistoryTest`, `FencingTest`, `LongQueueTest`, `LoadedPlacementTest`, `SeedsTest`, `FixtureTest`, `test_backup.py` | Stricter |
| The other Java and Python tests with changed lines | Only signatures and helpers changed |

## The product

The reading found no sequence of events that loses a row or gives a wrong answer.

| change | why it holds |
| --- | --- |
| The order of a stream's asks | An ask behind an unstarted append or ask joins the same chain, whose steps run on the loop. A dropped one is skipped and frees the next |
| A seal's reply is held for its receipt | The seal's own write proves ownership (R6). The receipt comes from applied records, and on any failure the reply is the one made at the seal |
| The home seals the other tablets | Every seal is sent after the client's, and names the table's id. The ticket is joined only if the home's id matches, and otherwise the client seals them |
| Appends without futures or objects for each batch | Outcomes are given only after the object is applied. The shared arrays are only extended or replaced, so a view never changes |
| A shard is served until its successor has read the log | The early replay is used once, is caught up or discarded, and passes the same checks as any takeover (R4) |
| A backup uses its first reading | A home that is ahead of a tablet's seals, or behind its known merges, is a misfit. The first reading never declares a loss |
| `RemoteSigning` | It needs the read role, and signs only a URL that equals the one that the node builds for a key in that table's folders |
| The blob service's `DataFiles` | Bytes count as live from their write, a segment is synced before the index names it, and a caller cannot leave a commit early |
