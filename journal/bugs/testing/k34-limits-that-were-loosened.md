# K34 and K36: tests that had been loosened, deleted or skipped

**Found by** a model-run reading of the tests' history.

| test | what had been lost | now |
| --- | --- | --- |
| `ScaleTest`, `PlacementTest` | 2 to 4 shards a node, when the mean was 3, became 2 to 7 | Each node has 0.75 to 1.2 of its share of the hash space, which is stricter than either. That needed the split of a shard that is too wide to move, which had been set aside untested |
| `PlacementTest` | A full node is given nothing | Back: see [K16](../control/k16-one-survivor-takes-every-shard.md) |
| `IsolationTest` | A cut between busy survivors is acted on within 35 s | Back, with the same limits. Any lag of 400 ms had excused silence for ever, though it only makes pings late. After 24 s only a lag of 2.4 s does |
| `LoadedPlacementTest` | It passed only on its own seed | The seed now sets the world too, and `-Dseeds` runs any number |
| `routing-frozen-seed` | 700 ms became 2,000 | Back, with no help from the transport. Both clients try a second URL after 700 ms |
| `routing-lost-request` | An owner that never answers, within 11 s | Back, with the same limits: see below. `routing-lost-connection` holds a lost connection to 11 s too |
| `test_a_slow_store` | A retry signal | Left as it is. With the old line put back it waits in vain: writers are held by credit, and a small append is served. The bound on memory that replaced it is the promise |
| `test_backlog` | Batches of 1 MiB | They were back already, as a test of their own |
| seeds | At most four nodes | Every twentieth has 7 to 15 |
| `frozen-owner` | It passed with an owner that ignores a rival's claim | A third case wakes the owner with no peer alive and no ping waiting, so that only the log can tell it |
| `SharedPlansTest` | A reader never shares a look-up that began before it | Back, in `SharedLookUpsTest` |
| `StuckRequestTest` | Skipped on MinIO | It cuts a relay in front of either store |

**An owner that never answers.** This was first left to the node's deadline of 30 s. A seal cannot join an earlier copy of itself, so if a client gave one up after 10 s, it would never end on a slow shard.
Both clients now send one copy of a `seal` or `watch` after 10 s, and keep the first under way. `routing-lost-request` failed before that. `routing-slow-seal` holds that the first still counts, and the case of 30 s
is now `routing-call-given-up`. Under overload a checkpoint can cost a second seal and a second pass. Other calls may be large or have an order, so they still wait for the node's deadline.

**A flake on the way.** `frozenWithItsFilesOnTheWire` once waited for ever for the owner's next log write. The likely cause: the write before it had passed the gate, its reads of the log were held, and so
it never ended. Those reads now pass.

**Cost.** Up to an eighth more shards in a large cluster. A client whose first handshake takes over 700 ms opens a second connection. In a cluster of four or more, a cut still waits while most nodes lag.

## A second reading

A model that wrote none of these tests read every test, harness, checker and judge that has lost or changed a line since 81eacd9e. *Sound* means weaker or different because the product changed on purpose, or because the old test was wrong.

| test | change | verdict |
| --- | --- | --- |
| `WideListsTest` | A ratio of processor times went from 20 to 60 | **Weaker, and timed.** `LevelsTest` counts steps instead |
| simulator's `OverloadTest` | Its 10 s began later | **Weaker.** The first form is back. It took 13 s, and passes since [a fix for K17](../control/k22-does-overload-end.md) |
| `FixtureTest` | It waited for the old files to be rewritten before its first scan | **Weaker:** no node read them for a scan. It now holds maintenance back and scans both before and after. Waiting for the table's own round is stricter |
| history judge, look-ups | None is judged before the last node has rolled | Sound. The old rule, which judged those under 3 s, was put back and passed a run. It was taken out again, since the last release [answers stale during a hand-over](../table/look-up-stale-during-hand-over.md) and would fail it by chance. After the roll, and in other runs, all are judged |
| history judge, snapshot times | 5 s of slack in every run | **Weaker.** It is 0.1 s again until a clock has been set wrong |
| history judge, stand-in snapshot | Its id is compared with one bit flipped | As strict |
| history judge, `--busy-machine` | Seconds with no core to spare are no part of a wait | Off unless asked for. The cluster's own work counts as a crowd too, and a run that is crowded throughout judges no wait, and says so |
| both checkers, fenced opens | Unchanged | Sound. The simulator wants an overlapping rival. The judge also takes an earlier one of unknown outcome, since a late HTTP open [can still fence](../shard/k12-stale-open-fences-live-writer.md) |
| `routing-lost-request` | 30 s on a sound connection | It was **weaker**, and is back at 11 s: see above |
| `test_a_slow_store` | No retry signal | Sound: writers wait for credit. It checks the bound, progress and every row, and the dead and full stores still need the signal |
| `FollowingTest`, `LostLogTest`, `FrozenOwnerTest` | The owner's reads of its own log are left out | Sound: each write now reads earlier ones back. An heir's reads still count, and every write is still held |
| `test_damage.py` | The status may be degraded | Sound: only if it names the missing object. The scan must fail as before |
| `test_lost_log.py` | `verify` passes after an accepted loss | Sound: a stopped stream vouches for no rows. It checks exact counts, and `acknowledgedRowsThatAreNowhere` still covers the fault |
| `PlacementTest` | In a burst, one of two survivors inherits though it is full | Sound: [K16](../control/k16-one-survivor-takes-every-shard.md). The other limits are stricter |
| `ScaleTest` | It counts hash space, not shards | Sound: shards differ in width. It bounds their number too |
| `PartitionTest`, lake's `HistoryTest` | Partitions are counted, not files; a sequence number, not a parent | Sound: a null partition has two specs, and the stand-in has no parent |
| `TokensAndTlsTest`, `MendingTest`, `LazyPublishingTest`, `BrokenScansTest`, the value cases, `test_batches.py`, `test_http.py`, `test_stock_readers.py` | They expect the fixed behaviour | Sound. Each still demands one exact outcome |
| `ShutdownHooksTest` | The expected failure for `allOf` became a test in which the job also asks where to resume | Sound, but narrower: without that step the failure is repeated at the end. That is loud, documented, and has a test of its own |
| `test_known_readers.py` | Two cases first add 300 fields | Sound: smaller tables are mended, and `test_stock_readers.py` checks those |
| `test_misfit_nodes.py` | Two watchers of a fixed time wait for a condition | Sound: one needs the right status, the other two calls that wait 5 s without a 401 |
| `SlowStoreTest`, `FakeNetwork` | The network shows progress | Stricter: 31 and 51 s for ten minutes, and a case without progress remains |
| `ReplyAuditor`, `LastingDamage`, `RandomRun`, `LoadedPlacementTest`, `routing-frozen-seed`, `StuckRequestTest` | Allowances are gone | Stricter |
| `Ledger`, `Session` | Tokens are ordered by their counter | As strict: the rest of a token is a hash |
| `FixtureContentsTest`, `StoreProbeTest` | A record and two cases left | As strict: the record has its own fixture, and the cases are in `ClusterBucketsTest` |
| `harness.py`, `frail.py`, `Browser`, `MovingScanTest`, `MinioContractTest`, `test_history.py`, `HealthyBucketsTest` and the rest | Ports, names, messages, new cases | As strict |

Another model then read the second reader's own changes, and one more to the judge. It did not run them.

| test | change | verdict |
| --- | --- | --- |
| `LevelsTest` | It counts the levels held, where `WideListsTest` timed the packing | Sound, and cannot fail by chance. It catches a level for each row and leaf, which was the bug. Narrower: other work for each row and leaf goes uncounted |
| `FixtureTest` | It scans while uploads of data files are held, and again after | Stricter. The scans need no upload, so the hold cannot stall them |
| `frail.py` | Stopping nodes waits for their last requests | As strict: no assertion changed. A request that a test's mischief holds is not waited for, and can still land later |
| `repairs.py`, `test_lost_log.py` | Two new heartbeats from each node, for a sleep of 4 s | Stricter: the sleep only assumed one |
| `test_restore.py` | A trash list is late by its position, not by when it was seen | Stricter. A pause of 5 s before the kill would let the list fall due, and the test would pass without replaying it, as it would have before |
| `test_known_readers.py` | Receipts name the append's snapshot | As strict: both readers are given that snapshot. Maintenance can no longer make those cases pass |
| history judge, snapshot times | 5 s of slack only after a clock fault | Stricter. The slack then lasts for the rest of the run, as the snapshots made meanwhile do |
| history judge, waits | A wait that lay wholly in faults or crowded time is no case | As strict: a wait of 0 s could not fail. With no case left the line reads "not tested", though the run still passes |

A further model read the last changes, and did not run them either.

| test | change | verdict |
| --- | --- | --- |
| `FrozenOwnerTest` | The owner's listings pass the gate before it is frozen | As strict: no assertion changed, and every write is still held. All its listings pass, not only those of snapshots, but they end before it has a successor. That they caused the one failure in the set-up is inferred, not shown |
| `ThreadSchedulerTest` | It replaces `KnownErrorsTest` | Stricter: the old case is among nine kinds of step on three kinds of future, each with an exact count. A new case holds that an exception, or an error on another thread, does not reach the handler. The `Async` forms are in neither test |
| simulator's `TrueHistory` | It ignores position 0 of a log | As strict for every real position: logs begin at 1, and replays list from after 0. Narrower at 0, where anything may now be written. Only `HandicapTest` checks that a trial is deleted |
| `verify` | It does not decode position 0 of a log | Sound: a killed node can leave a trial there, and no replay reads it. Every other position and every snapshot is still decoded. A foreign object under that one key is no longer reported |

That reading also found that `FrozenOwnerTest` decoded every write to a log, so that a trial at position 0 by the woken owner would have failed it by chance. It had not been seen. The test now passes over that one key, as the reader proposed.

One more model read the changes that had had no second reader.

| test | change | verdict |
| --- | --- | --- |
| history check's `cluster.py` | Nodes reach each other and the buckets through relays | **Weaker.** A relay accepted connections for a dead node, so no peer was ever refused, and the takeover that follows at once was never met. A relay now refuses while its target does (`test_relay.py`), and the nodes' logs show those takeovers again |
| history check's `faults.py` | Eight more kinds, and rolls | Stricter: the old kinds keep their lengths. A roll takes another fault's turn, and five new kinds wait until no old node is left |
| history check's `local.py` and README | Three runs meet every fault, with deletion and waits judged | Stricter. `merges-per-version=6` is the old default. Without `faketime`, `scripts/test` skips all three runs, which fails in CI |
| `test_values.py` | The cases no longer tell clients from files | Stricter: Python must refuse the nanoseconds that it dropped. No case left a way in |
| `CopiedBucketTest` | A heartbeat gives the last beat that each bucket took | As strict: the old cases keep their assertions, and five are new |
| `ReadBackTest`, `IsolationTest` | New cases | Stricter: no old one changed |
| `ReplyMemoryTest` | An expected failure passes | Stricter: a third reply must not fit |
| `KnownHandicapsTest` | A case left | Stricter: it is in `HandicapTest` with the same 60 s, and checks that the trial is deleted |
| `ShutdownHooksTest`, `test_arrow_layouts.py` | Parameters, new cases, shared helpers | Stricter: each old case is one of the parameters |
| `test_rolling_upgrade.py` | A fixture builds the last release | As strict: the history check has the same options. Its two expected failures would also have been met by an assertion that failed in their set-up: see below |
| `FrozenOwnerTest` | It decodes no write to position 0 | As strict: the pattern matches only a key of zeros, the trial is still held, and no assertion changed |
| `LevelsTest` | See above | **Narrower.** It missed a run that is spelt out to be written, and any cost for each row and leaf elsewhere in packing. A case there and one in `WideListsTest` now bound the memory that those allocate. A loop that allocates nothing still goes unseen, since only a clock shows it |

Another model read the changes that came with the fixes for slow buckets, restores and exit handlers, and every test that was new with them.

| test | change | verdict |
| --- | --- | --- |
| history check's `relay.py` | It refuses while its target does | Stricter: nodes meet refusals again, and freezing a relay still cuts its link. Its target's file is replaced in one step, so the new polling cannot read half of it |
| `routing-lost-request` | An unanswered seal, within 11 s | Stricter. The case of 30 s is `routing-call-given-up`, with the same limits and one more expected call |
| `StallTest`, two nodes on one address | One of them must stop | **Weaker in part.** Nothing checked any longer that the status shows them, and the survivor had 150 s to look sound, not 90. Both are back |
| `StallTest`, a long sweep | Shared helpers | As strict |
| `KnownHookLocksTest` | It expects the stall only of a virtual hook | Stricter: both old cases must pass in `HookLocksTest`, with the same job. The shared lock has 60 s there instead of 3, and a stall still ends with status 1 |
| `JvmEndTest` | Its JVM lacks the management module | As strict for the checks that it steps through, which are now the fallback. `HookLocksTest` covers the usual path, and a failure after the file |
| `LevelsTest`, `WideListsTest` | Bounds on allocation | Stricter. They count one thread's bytes, which load cannot raise, and the work runs on that thread |
| simulator's `StoreAuditor`, `verify` | Position 0 must hold a trial | Stricter |
| simulator's `Machine`, `Network` | An ousted node is killed, and a dead process closes only its own listener | Sound: twins share a name. A random run would take a wrong ousting for a crash, so only `StallTest` judges who stops |
| `R08-commit-before-upload.patch`, `SalvageTest`, `MissingRowsTest`, `SpareHeartbeatTest`, `ReinstallerTest`, `DiagnosisTest`, `ClusterBucketsTest`, `ThreadSchedulerTest`, `test_buckets.py` | New arguments, names and cases | As strict: no assertion changed. The salvage tests give base tables no files, which `test_restore.py` covers |
| `scripts/test` | The longest suites start first | As strict: the same suites |
| `test_known_buckets.py`, two endpoints | New | **It could pass by chance,** which fails a strict mark. Nodes look for an added bucket every 3 s, and could learn of it with few tables left to write. All are now written once more |
| `test_load_ends.py`, a last line without its end | New | It cannot fail by chance, since its 2 s are a lower bound. On a loaded machine it could pass without its fix |

A model that wrote none of them read the changes since. None had loosened a test.

| test | change | verdict |
| --- | --- | --- |
| `value_cases.py` | A case is for `java` or `not java`, not `clients` or `files` | Stricter: Python's ways in must refuse the value that they could cut short. Every way in still plays one of the two cases |
| `harness.py`, `test_memory.py` | A cluster takes flags, and a test its number of nodes | As strict: the old tests still get three nodes and the same heap |
| `test_restore.py` | The undone split shares helpers with a new test | Stricter: the same steps in the same order, and the rows are also read before the restart |
| `known.py` and its tests | Only a marked assertion is expected to fail | Stricter. Where that assertion is narrower than the old one, the old one follows it |
| `test_unheard_exits.py`, `test_exits.py` | New cases | Stricter: no line was lost |
| `FullBacklogTest` | A shared set-up | As strict: the same table is chosen, and no assertion changed |
| `RescueTest` | Two tests share a body | Stricter: the same faults and times, and the hung reads gain two checks of their set-up |
| `StallTest` | The twins' status is watched, and the sweeps share helpers | Stricter: the checks at 150 s remain, later only by the time that asking for the status takes |

That reading also found two stories that were never closed, so that their final checks did not run: one in `SharedFateTest`, and the small one in `BurstTest`. Both pass them now.
The burst of 2,000 checkpoints is still left open. Its final checks take minutes, probably because they look for garbage twice a second through an hour of retention. Run once with a look each minute, they passed.

Another model read the changes that came with the fixes for woken nodes, and ran the mutation.

| test | change | verdict |
| --- | --- | --- |
| `FollowingTest` | An heir reads the object before its claim once | As strict as the protocol allows. Earlier objects and snapshots are still never read, and an heir that had not followed to the end would read that one twice |
| `WokenEmptierTest` | Shared helpers, and two new cases | Stricter: the old cases keep their steps, order, times and assertion |
| `R04-serve-without-a-second-look` | It also removes the check of what a claim was built on | Sound, since that check alone stops the named test's claim. But it hid that the tests had become **weaker:** with only the look for a snapshot after the claim removed, `FencingTest` and 600 seeds passed. That look is still needed while a trim is partly done. `claimThatLandsInAPartlyTrimmedLogIsNotServed` now fails without it |

**Expected failures that expected too much.** The acceptance tests' harness fails by `assert`, so a node that never started passed for the known fault. Those tests now expect only `KnownFault`, which one marked
assertion raises (`known.py`). Where a node or a reply gives the cause, that assertion looks for its words.
The Python client's two expect only `pytest.fail`. The Java ones expect only `MultipleFailuresError`, which their one soft assertion raises, so a promise that the simulator finds broken on the way fails them.
`KnownHookLocksTest` is skipped if its job's first call outlasts the job's 3 s of patience.

**Chance failures that were closed.** The first three were found by reading. A killed node's last write could still be in the tests' proxy, and land after a test had listed or damaged the bucket, so stopping nodes now waits for it.
`test_lost_log.py` slept 4 s for a heartbeat. `test_restore.py` took any new trash list for one of the lost part. Two strict expected failures in `test_known_readers.py` passed when a pause before their receipt let maintenance join the files, so they read the append's own snapshot.

**Tests that nobody had seen fail.** Fixes were taken out one piece at a time, under `SalvageTest`, `ClusterBucketsTest`, `BucketDownTest`, `HandicapTest`, `IsolationTest`, `routing-frozen-seed`, `FrozenOwnerTest`, and seven acceptance tests of
endpoints, widening, restores and a refused node. Five pieces were not missed, and now are:

- the leap in a bar's epoch, which is all that stops an earlier release;
- finishing a killed `accept-loss` after the lost object has come back;
- setting trash aside by its position alone, since the test's list also named a file in use;
- the check of `cluster` in a first bucket that comes back;
- a heartbeat after a clean stop while the first bucket is down, since one node could serve the test's table alone.

`FrozenOwnerTest` fails for an owner that ignores a rival's claim because the cluster never settles, before it gets to its checks of the log. `test_filters_on_columns_widened_after_a_merge` races maintenance and could pass by luck,
so `WidenedBoundsTest` is the evidence for that fix.

Four more fixes were then given tests, and each test failed with its fix undone:

| fix | test | undone by |
| --- | --- | --- |
| Packing takes memory for sparse rows | `PackWriterTest` | asking for none; never giving it back |
| The auditor judges position 0 | `AuditorTest` | leaving the check out |
| `accept-loss` looks for unpublished merges' files | `SalvageTest` | looking for none; looking for published ones too |
| A route without rows limits its whole body | `StrictReaderTest` | having no limit; not counting a field named `rows` |
