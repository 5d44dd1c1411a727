# A reading of the tests that changed with the placer, the relay, credit and the segmented log

**Problem.** A test may be replaced only by one as strict, and not on its author's word. This is an independent model-run reading of every test,
protocol scenario, mutation patch and checker that changed from the commit "Let an append say that it belongs to a transaction" to "Record the independent test of batch jobs, the placer and moving logs".

**Method.** It read each diff, and the product's code where the diff left a doubt. It ran the old form of five simulator tests on the new product, to see
why they had been changed. Other verdicts come from reading alone: no mutation, real process or Python test was run. Of the new tests it judged only `TroubleTest`.

*Same* means as strict about what users see. *Gone* means that the behaviour was changed on purpose. *Mended* was weaker and is strict again. *Weaker* still is.

## Faults of the product behind the changes

- **A few rows wait behind their table's stuck upload.** `LongQueueTest` requires a one-row append to pass another stream's large batch whose upload is held.
  Its memory was raised from 150,000 to 240,000 bytes to keep its queue long, which also took that batch from 96% of the memory to 60%. At 150,000 the append now waits.
  After "Grant freed memory a part at a time" it waited at 60% too, and the test failed. That part is mended: the reserve for rows on their way now grows with
  what the table waits to send. The simulated overload's figures are identical with and without the change. By the formula, the wait now begins at about 72%.
- **A cluster that is overloaded everywhere may still move a shard.** `LoadedPlacementTest` is unchanged and runs seeds 1 and 2. Of seeds 1 to 6, its too-small cluster
  passed all before the placer, and now fails seed 3. About 5 s into the overload one shard is handed on, and goes unserved for 12.7 s. Then another splits. The rule that allows it was not found.

## The simulator's scenarios

| test | verdict | why |
| --- | --- | --- |
| `StrangersTest` | mended | Two edits kept the client away from the stranger, one saying that a simulated client does not check whom it dials. It does. The old form failed, with rows acknowledged by a copy, because the client had met only a lone node, which now owns the shard. A copy in a lone node's place passes for a restart, as the guarantees say, and simulated clusters have no id. The client now asks for the routes once, and must turn from the stranger by itself |
| `LongQueueTest` | weaker | See above. It now also requires an answer to all 10,000 appends |
| `SharedFateTest` | same | The old form was wrong. The two checkpoints of 120 that ended were of exactly the two tables that had been published before the fault began |
| `LargeBatchTest` | same | The old form fails only because no second copy is sent. The new cut forces one. `RelayTest` has the one-way cut |
| `ConnectionTest` | same | Three appends and five rows still exclude a repeat. The deadline is unchanged, and its old form, with live peers, passes too |
| `SealOrderTest`, `RefusedListingsTest`, `FencingTest`, `SeedsTest`, and five that only name keys or receipts anew | same or stricter | Still 1,000 seeds, with twelve more branches to reach |

`TroubleTest` has the targets' own limits, and none has been loosened. It falls short of them in these ways.

| limit | verdict | why |
| --- | --- | --- |
| all crawl: no claim lost, back in 10 s | mended | Both were met (0 and 7 s), but shared an expected failure with the share served, so nothing held them |
| all crawl: 60% served | not held | It is 50%, and the expected failure would accept 0% |
| 90% of capacity at twice the load | weaker | The probe finds 1,477 batches a second, and the overload then stores 2,061. So the load is 1.43 times what the nodes can do, and the limit 64% |
| other tables: 2 s, and twice the calm burst | not held | 1.68 s, and 6.5 s against 4.6. They share one expected failure. The first was 2.1 s a few commits earlier |
| the other targets | not held | It has no mild or triple overload, twelve nodes, two slow nodes, mass kill, restart or reconnection. It uses one seed, and counts what is served from the fifth second |

## Checkers

| check | verdict | why |
| --- | --- | --- |
| `TrueHistory`, `Ledger`, the auditors, `Stragglers`, `Client` | same or stricter | A write beyond a link is no longer a violation, but never enters the history, so acknowledging it would be one |
| `LastingDamage`, `Workload` | same | A broken bucket excuses the tables whose log or packs are there now, and listings. Every new excuse is for a new action. `no_such_part` is excused for any commit |
| `Nemesis`, `Machine`, `Door` | same or stricter | No fault left. The signers' lower priority is the server's too |
| eight mutation patches | same | The same rules broken in moved code |
| the history check's reads since a position | same | They were wrongly held to a table's life. Like other pinned reads, they may now fail only after `readable_until`. Two new lies test that |
| its `HistoryIsWhole` and `MaintenanceKeepsTheRows` | same | Only in a table with commits may an append add no generation, and then as many rows as a commit that was tried |
| its list of faults | weaker | Three faults now aim at the placer, and a cut and a freeze gave way to two new kinds. No kind is lost, but a plain kill no longer hits any other node |

## Clients and protocol scenarios

| test | verdict | why |
| --- | --- | --- |
| Python's scan that is always cut | gone | A broken connection was already tried without bound, since the old probe raised only on a node's error or a whole native response. Errors now come in the response, and still raise after six tries. `count` still gives up after six cuts |
| a connection that crawls, in both clients | gone | It is kept, and rows leave for another node. With only one node, nothing replaces it any more. A frozen one is dropped a second sooner |
| `checkpoint-relay-cut-off` | same | The signal is now `moved`, with the same 100 ms. `ConnectionTest` still allows 3 s from end to end |
| `stream-slow-owner` | gone | The third batch now waits for an answer, to be joined. Each is still sent once |
| `routing-nodes-disagree` | weaker | It allows five calls for routes on top of the same appends |
| `stream-lost-acknowledgement`, the scenarios that gained a position | same | |
| the moving, broken and read-ahead scans | same or stricter | Random padding keeps the response long. Python tests a version that is gone only with files off, which is not the default |
| the shaded jar's packages | weaker | zstd-jni is not relocated, so it can clash with a program's own |

## Placement, real processes and the rest

| test | verdict | why |
| --- | --- | --- |
| `PlacementTest`: a full node inherits nothing | weaker | On purpose. Only a node that is set aside or has failed lately is passed over. A full standby inherits although others are at ease |
| `PlacementTest`: a dead node's shards go to different nodes | weaker | Only for up to six shards |
| `FrozenOwnerTest` | same | A stale write on the chain must still be tried and refused, and the rows and versions are checked as before |
| `BudgetTest`'s two deleted tests | gone | With tabs and rationing. `FloodTest` holds that waiting rows stay in their clients |
| `FixtureContentsTest` | same | All 22 older kinds of record are still required. The four for transactions are in no fixture yet |
| `test_upgrade.py`, when old nodes carry on | weaker | It now reads with the old release's command, because the new one cannot scan an old node. So nodes must be upgraded first, and clients taken back with them |
| `SchemaFeedTest`, `OutdatedFilesTest`, `LayersTest` and all others | same | New names and signatures, or more cases |

## The guarantees

Three lines left `docs/guarantees.md`. Each came back whole, extended to transactions. No promise is weaker.
