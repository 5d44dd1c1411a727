# A reading of the tests that the fixes of 0.4 changed

An independent model-run review, by a model that made none of these changes, compared each test with that of 0.3.0. It follows [the earlier verdicts](verdicts-on-loosened-tests.md).

| test | verdict | why |
| --- | --- | --- |
| `test_backup.py`, the wind-back | sound | The nodes' disks now show the wind-back, so they must be emptied for it to stay without trace. `test_witnesses.py` has the other case |
| `test_a_jobs_input_is_read_again…` | **restored** | It had come to restore only a backup whose notes it had deleted. It now restores the whole one too. Without packs its pause is certain, but a packed input is not covered |
| `RestoreAuditor` | **narrowed** | Any stream from before a loss might be missing from a restore. That now needs a stand-in in its table |
| `KnownHandicapsTest` | stricter | Four expected failures are ordinary tests in `IsolationTest` and `ReadyTakersTest`, with the same waits and limits |
| `test_next_level.py`, `releases.py` | stricter, but for one part | `test_rolling_upgrade.py` has every assertion, against the real 0.3.0, with kills. That this release refuses a level above its own is now shown only in the simulator, by `LevelTest` |
| `test_known_copies.py` | sound | One case is fixed, and moved to `test_witnesses.py`. The other empties the disks, or the original would refuse to start and the rows could not be counted |
| `test_known_restores.py` | sound | The ticket's case is an ordinary test in `test_restore.py`. The others are new, or say that they need empty disks |
| `test_stock_readers.py` | sound | It asks again while a location is withheld, but only if a column has changed, and the first one given must read right. `RenewalTest` holds the wait itself |
| `RenewalTest` | stricter | The expected failure is an ordinary test, for both kinds of checkpoint |
| `WokenChildTest` | stricter | The old expected failure passes, a harsher one has replaced it, and the move has two more cases |
| `RepeatsTest` | sound | Four true repeats that are cut differently now get `commit_forgotten`. That follows the product, as the changelog says. Each case names its one answer, and other rows are never acknowledged |
| `SinkTest`, `FakeTopic` | sound | A task now goes back to the last stored record, and a dropped column's field is left out, as the manual says. The fake tells no offset from offset 0, and has a real converter. Only changed lines were read, not the new tests |
| `pruning/run.py` | sound | The wait for erasure only moved. Its excuse for late uploads is the one that the store's trail must prove |
| `DiskPackCacheTest` | stricter | Only file names and a constructor changed in the old cases |
| the simulator's `Workload` | stricter | A fenced or forgotten call needs a rival or a loss during it. It counts commits by table, where the manual counts by name, so a few more are excused than need be |
| `SmallHeapTest` | **made stricter** | Any stall would have passed. The status must now name the heap |

## Tests that had never been seen to fail

Each fix was taken out by a small edit, several to a build, and its test was run.

| fix | what the test then showed |
| --- | --- |
| K107 | The status never reported the short log |
| K122, the audit log | The customer's name was in the log |
| K129 | The warm-up did not wait. The test calls the wait itself, so nothing shows that a node uses it |
| X14 | The row was not rejected |
| N401, the restore | The second copy had 0 rows of 3 |
| N401, the backup's refusal | **It had no test** below level 4, since a dropped table is kept anyway. The test now also asks with `--keep-dropped=0s`, and failed |
| N484 | The key was kept for ten years |
| N491 | **Nothing forced the race.** The test now delays one read, and the tables came back swapped |
| N492 | `accept-loss` named no table |
| N494 | The node started on the retired bucket |
| N495 | The backup ran, in both cases |
| N496 | `verify` called the bucket a copy |
| N521 | The cursor went back |
| N522 | The error gave the old advice. The command line's half has no test |

K155's jar was not built again. 0.3.0's own test asserted that the jar had the package that today's forbids.

## Known issues that had no test

| issue | now |
| --- | --- |
| the JDK's fault in a client (K117) | `JvmTest` runs its ten lines without the flag, and is expected to fail on 25.0.3 |
| a scan that a balancer sends to a frozen node (K142) | `test_known_scans.py`. The Python client watches only the nodes that the cluster counts, so it waits for the balancer's timeout if the node froze earlier |
| the rest of K142 | None. They are seconds of real links and cores, or need a million tables, and a limit on them would fail by chance |
| one node after another loses its shards (K128) | None can be expected to fail: `CascadeTest` is the only version that fits one machine, and it passes |
| waits on a crowded machine (K135) | None. The cause is unknown, and a test could not tell it from its own machine |
| 30,000 creates hung (K130), and a check failed on separate machines (K119) | None. Each happened once and left no record, so there is nothing to assert |

## The last changes

Another independent model-run review read the tests that were changed after 817b74dc.

| test | verdict | why |
| --- | --- | --- |
| `RestoreAuditor` (N851) | looser, and right | The manual lets a forgotten stream begin anew. That needs a loss in the stream, a stand-in and a later writer, and offset and cursor must still match exactly |
| the history judge (N550) | stricter | A refused checkpoint is excused only if its ticket had no origin |
| mutations R02 and R04 | sound | The same edits, on the lines that now decide. They were read, not run |
| `SinkTest`'s transforms, now `ExactConverterTest` | sound, **one case put back** | Every chain is there, in Connect's own loop. Those that expected a refusal expect the right row, as the manual now says. Predicates need no case, since the sink no longer reads the transforms' settings. Nothing showed any more that a connector may name a converter that keeps nulls, which is the way out if the worker hides its own |
| `SinkTest`, N693 | stricter | The old case is an ordinary test, and the expected failure is what is left |
| `test_kafka.py` | stricter | The null now passes through the transforms, and the values are compared |
| `test_spark.py` | sound | The second query has other rows, since the manual now lets it repeat the same ones. A new test holds that |
| `test_cut_arrow.py`, `TokensAndTlsTest`, `test_shell_jobs.py` | sound | A replacement by no bytes is refused, as the manual says. The delete by no parts is still shown, and so are empty parts without `--replace` |
| `test_load_choices.py` | stricter | Two expected failures are ordinary tests. The refusal needs a table with another column, since the old file now loads |
| `test_logged_errors.py` | stricter | Reopening counts only with the cursor, and a new case holds that it does not without |
| `test_known_restores.py`, `test_known_recoveries.py`, `TornRestoreTest` | sound | N713's and X43's cases moved with all their assertions. N583's needs 0.3's command, since today's refuses the name |
| `DrawnRepeatsTest`, `DeletesTest`, `test_series_index.py` | stricter | One excuse is gone, and the others have more cases |

The new tests were read for chance failures. Three set-ups were mended, though none had been seen to fail.

| test | risk | now |
| --- | --- | --- |
| `…busy_jobs_that_feed_each_other` | Each copy of a slow upload ran both jobs, in turn, so on a crowded machine they could queue until the backup gave up | They run once for each object |
| `…last_date_was_far_behind` | On a fast machine, the wrong date could come before the node had noted any right one | It waits for that |
| `…input_that_was_made_while_it_ran` | Three commands ran while the backup was paused, and its requests have only 30 s | The client makes those calls |
