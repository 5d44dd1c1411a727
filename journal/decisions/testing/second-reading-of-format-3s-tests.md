# A second reading of the tests that changed with format 3

**Problem.** A test may be replaced only by one as strict, and not on its author's word. This is an independent model-run reading of every test and check that lost
a line between release 7fb5a260 and the commit "Link to the readers' page and to what is written for them".

**Method.** It read each diff without imports and indentation, and the whole file where the diff left a doubt. Where a check had become weaker without a stated need, it put the check back and ran it.
That found [one wrong answer](../../bugs/repair/scan-across-an-accepted-loss.md).

A verdict of *same* means as strict as before. *Meant* means that the promise itself was changed on purpose. *Mended* means that it was weaker and is strict again. *Weaker* means that it still is.

## The simulator and the history check

| file | verdict | why |
| --- | --- | --- |
| `Ledger` | mended | Scans across an accepted loss were not judged at all. Now they must hold every surviving row, once and in whole batches. An acknowledgement for a table that might be dropped was forgotten in every seed, and now only after a loss |
| `Auditors`, `Batch`, `ReplyAuditor`, `Session`, `StoreAuditor`, `TrueHistory`, `Client`, `Ending` | same without a loss | Each new excuse needs an accepted loss, which no seed had before. After one, older uploads may stay for ever |
| `Workload` | same without a loss | After one it is wide: three codes are excused for any action that spans it, and `stream_fenced` for good once a table's streams were stopped |
| `Promise`, `Stragglers`, `Machine`, `ToyLake`, `Nemesis`, `RandomRun`, `SeedsTest` | same or stricter | Still 1,000 seeds, with seven more branches that must be reached. No seed has both backups and losses |
| 26 mutation patches, `mutations/check` | same | The same edits in moved code. They were applied, not run |
| `UpgradeTest` | stricter | Both old cases, for both formats, now compare the whole bucket |
| `LateOpenTest` | meant | The expected failure passes if the caller has gone. If it still waits, it fences, as documented |
| `GoingBackTest` (removed), `StrangersTest` | meant | Old nodes no longer run beside new ones |
| `DeletionTest`, `LateCreationTest`, `LateTrashListTest`, `LongLifeTest`, `LostLogTest`, `Outsider`, `SpareEvidenceTest`, `WokenChildTest`, `WokenEmptierTest` | same | Names, set-up or added cases |
| `judge/service.py`, `load/reads.py` | same | Any overwrite now counts as the stand-in, but `history.py` still refuses one that is not the oldest snapshot |
| `cluster.py`, `faults.py` | stricter | One more fault, and an upgrade is always finished |
| `local.py` | same limit, other setting | Quick runs set `rewrite-wait=1s`, so the default of 5 s is not held against `--most-wait`. The line was there twice |

## Restores, losses, upgrades and fixtures

| file | verdict | why |
| --- | --- | --- |
| `test_restore.py` | mended; otherwise meant | The ticket test had lost its `verify` and its scan before the checkpoint. A split that a woken node's snapshots prove now stands |
| `UndoneChildTest` | mended; otherwise meant | It swallowed any error of a run that was not killed. Now only the refusal that says to run again may occur. That a plan changes nothing is left to `RepairTest`: put back here, it failed because a lower mark went, which the killed run's late deletion would explain |
| `RepairTest`, `SpareHeartbeatTest`, `ClusterBucketsTest`, `test_known_restores.py` | meant, or stricter | Restoring in place is gone. Three expected failures became passing tests |
| `test_rolling_upgrade.py` (removed) | meant, and weaker | The history check runs through the upgrade, and a loaded cluster rolls to a next level. But no suite runs `--roll-from`, so no roll is tested under faults. Running nodes of the first format 2 release are no longer tested, only their buckets |
| `ReinstallerTest`, `LineageTest` | meant | Their halves about running old nodes are gone |
| `FixtureTest`, `FormatDocumentTest`, `SampleWriter`, `test_spread_fixture.py` | stricter | |
| `FixtureContentsTest` | same | It looks at the newest fixture, as before. All are still opened |
| `MissingRowsTest`, `DamageTest`, `WriteFixture`, `frail.py`, `harness.py`, `spread_fixture.py`, `test_known_copies.py` | same | |
| `test_damage.py` | same | The version that is too new is now 4, and piped CSV ends its line |
| `test_examples.py` | same | Still an exact set of packages, now with `protocol` |

## Clients

| file | verdict | why |
| --- | --- | --- |
| `ShutdownHooksTest`, `ThrowingHooksTest` | mended; otherwise meant | No case was left of a hook that closes its writer or client, or joins a batch or a worker, nor of a handler that exits without abandoning. `EarlierBatchesTest` has them, and they pass |
| `HookLocksTest`, `KnownHookLocksTest` (removed) | partly mended; **a promise is gone** | A temporary file under a lock is in `EarlierBatchesTest`. But a hook that appends under a lock which an earlier batch's callback takes used to end well. Tried: it now stalls for `connectTimeout`, says so and exits with status 1. That follows from an append that waits |
| `RefusedStagesTest` (removed) | partly mended; **a promise is gone** | The JVM's status is tested again. But an append to a closed writer in a stage such as `thenRunAsync` used to be reported. Tried: the JVM now exits with status 0 and says nothing, unless the program gets that stage's result |
| `JvmEndTest` (removed), `OpenWritersTest`, `ClosedLoaderTest` | meant | A handler no longer counts as having heard, and other hooks get two seconds. The changelog says both |
| `test_logged_errors.py`, `test_unheard_exits.py` | meant | Two expected failures became rules of the manual. Nothing pins them now |
| `conftest.py` | weaker, for speed | Files that are only about values run on one node, so their rows are not forwarded between nodes |
| `test_duckdb_filters.py` (removed) | stricter | `test_duckdb.py` has both filters and more, on a real receipt. It tests `to_duckdb`, not the example |
| `BrokenScansTest`, `RouterTest`, `TidewaterOverHttpTest`, `FakeNodes`, `LinksTest`, `CancelledScanTest`, `ProtocolScenariosTest`, `test_batches.py`, `test_connection.py`, `test_full_node.py`, `test_http.py`, `test_scenarios.py` | same or stricter | |

## The rest

| file | verdict | why |
| --- | --- | --- |
| `SchemaFeedTest` | stricter, and weaker | No schema may stay, where a tenth might. But it calls `forgetDropped` itself, so it would not notice if `StreamCalls` stopped doing so. That would leak memory only |
| `ManifestTest` | same | The offset in the reply is now computed elsewhere, and `ConnectionTest`, `LongLifeTest` and `RowCountersTest` check it |
| `OutdatedFilesTest`, `test_stock_readers.py`, `test_known_readers.py` | stricter, with a limit | Expected failures and polling became plain tests. They hold while readers wait for the rewrite, which these tests allow 10 minutes and the default allows 5 s |
| `RowBatchTest`, `JsonLinesTest`, `CsvTest`, `ValueCasesTest`, `cases.jsonl` | meant | What now loads is tested, and each refusal is kept with another input |
| `test_load_ends.py`, `test_known_operations.py` | stricter | The half line is refused, in `test_ordinary_input.py` |
| `EnvelopeTest`, `S3AnswersTest`, `ProfileTest`, `WarmUpTest`, `test_history.py`, the bench's `Audit` | stricter | |
| `SessionsTest`, `CopiedBucketTest`, `SavedGenerationTest`, `ReadBackTest`, `TrimmerTest`, `RoomTest`, `WorkerPoolTest`, `PackWriterTest`, `ReconcilerTest`, `FrameReaderTest`, `StrictReaderTest` | same | Names and signatures |
| `ConversionTest`, `RoundTripTest`, `RowConverterTest`, `TwoReadingsTest`, `UnusualTextTest`, `CommitTest`, `FirstReleaseTest`, `StoredFuzzTest`, `TestTable`, `UnevenParquetFileTest`, `WidenedBoundsTest`, `LakeBenchmark`, `ScanBenchmark` | same | Signatures and set-up |
| `test_evidence.py`, `test_lost_log.py`, `test_load_choices.py` | same | A line break, and a file's name |
| `docs/guarantees.md` | same or stronger | Two passages went. Repeats are now compared. What is assumed of the store is spelt out, and takes in two former known issues |
| `scripts/test` | drops nothing | Every class with tests is named `*Test` and lies where it looks, and every Python file has a suite. The three parts of the nine divided acceptance files, collected under different hash seeds, make up exactly the whole. More of the server's tests run on MinIO |

## Not read

- Files in which only imports, package lines or blank lines changed. A script set those aside.
- Files that only gained lines, and new files. Of the new ones it read `UnreportedLossesTest`, `Losses`, `test_upgrade_history.py`, `test_next_level.py` and `test_duckdb.py`, and only the names of
  `test_upgrade.py`'s tests. So it did not read `LevelTest`, `RenewalTest`, `OldNode`, `LostLog` or the checks of backups.
- Changes to tests after that commit, but for one line of `Workload`.
