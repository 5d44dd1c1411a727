# A reading of the tests that 0.5 changed

A changed fault test must be as strict as before, and be checked by someone who did not change it. This is that check, an independent model-run test. It compares
the tests, rigs and judges with those of 0785ddd14, and the tests that were shrunk between 0.4 and 1df8f3aa with 0.4's. It follows [the reading for 0.4](reading-of-the-tests-that-0.4-changed.md).

## Changes since 0785ddd14

| test | verdict | why |
| --- | --- | --- |
| the history check | **restored** | Nobody edited it, and no list named it. But it sets no `shards`, so the new default started it on 3 shards and not 12, and its 120 calls a second are under the load at which a cluster grows. CI's runs on S3 have 12 again. The run on Google's API keeps the default. No run has been made since |
| `ReplyAuditor`, a read as proof | **narrowed** | It is sound to accept a read by the true owner that finds the true next position free after the request came, and only for calls that change nothing. But a split keeps the claim and leaves that position free for ever, so a parent's old owner could have proved anything. That no longer counts. 300 fresh seeds from 5510001 pass, so the product did not use the gap in them |
| the bench's `StockReader` | **restored** | For keyed tables it had stopped refusing delete files, in every table. It refuses them again where there is no key |
| `LazyPublishingTest` | **added to** | The changes follow versions on demand. But the test of the default had moved to level 4, which left no simulated bound at level 5. Two tests now hold the default to ten minutes for a look-up, and to 16 merge ages without one |
| `StoreContract` | **one case restored** | The product's `Contract` has the other cases, and more. Its race would pass a winner who is told that it lost, so the plain put-if-absent is back. All cases now go through the retrying store, and so would miss a request that fails only at first |
| `DescriptionsTest` | **narrowed** | A group of alerts between the first and the backup's would have had no check |
| `LoggedBatchesTest` | stricter | It draws the schema id -1 again |
| `Rig` and `scripts/trouble`, `quiet-gather=0` | as before | That is the pace that they always had. With the default, 11 of `TroubleTest`'s 12 pass. `aKillInABurstHoldsUpNoAppendForAHandshake` gets 0.85 s against 0.5, which fits a wait of 750 ms. So no test holds a quiet log to a time under trouble |
| `shards=12` in stories, `dev` and the bench | as before | They had 12. Only `SmallClusterTest` and the Google history run meet the default, and the seeds never draw 0. The manual said that the bench's nodes have default settings, and now names the exception |
| `CascadeTest` | stricter | It has both tests' limits, and the failure is no longer expected |
| `SpecimensTest` | sound | It skips only kinds that no frozen level has |
| `DoubtfulInputTest`, `test_load_choices.py` | sound | `C:\temp` went from proof of plain text to a refusal, which the changelog has. An expected failure became a test |
| `test_jobs.py`, `StoreProbeTest`, `HandshakeQueueTest`, `segments.pml` | stricter | |
| `test_keys.py` | sound | The stream fails earlier, and `KeysTest` still demands an `overwrite` |
| `test_commands.py` | sound | It leaves out only the new `catalog`, whose example would reach AWS |
| `RandomRun`, `Backups` | sound | Half of the backup seeds trade most plain runs for followers, under the same auditor |
| Error Prone's `NonCanonicalType` | sound | It is about style, and is the only check that was turned off |

## Mutations

Each of these is caught by its named test, which passes without it: `R08-commit-before-upload`, `R16-stage-before-upload`, `P02-empty-the-last-to-catch-up`, `R08-lend-rows-without-holding-them` and the three of R06.
The run came before the auditor was narrowed. For `R08-lend…` the script prints "Self-suppression not permitted", since `Story.close` throws the first failure again. The cause beneath is the right one, a row that is stored twice.

## Tests that were shrunk after 0.4

| removed | what became of it |
| --- | --- |
| `EndedThreadsTest`, `RefusedStagesTest`, `test_logged_errors.py` | They tested the guess at whether a job had heard an error, and that code is gone. Their ways to lose a batch are in `UnsettledLossesTest` and `test_unsettled_losses.py`, where catching the error no longer excuses it. Two are back in Java: an append to a closed writer in a stage, and a dying thread that closes its writer |
| `test_a_restore_names_the_lost_list_of_dropped_tables` | Moved, with every assertion, into `test_the_dropped_tables_of_release_0_4_are_kept_unless_their_list_is_lost` |
| `test_upgrade.py` | `UpgradeTest` has all three stories, with a stand-in for the old node. The two refusals' texts were **lost**, and are back. No test wakes a real node of 0.2 or runs the history check through that upgrade any more; that needs a build of 0.2 in CI, and stays out |
| `test_spark.py`, 13 cases | Nine tested the search for the query that a write belongs to, which is gone. The repeat with the same rows, one name for many batches, the replay and the put-back folder, and new rows that look like a repeat are in the new `test_once_…` cases |
| `SinkTest`, 40 names | See below |

| `SinkTest`'s cases | what became of them |
| --- | --- |
| a reset that stores dead letters or fills gaps, and restores that reopen gaps | The code is gone, as the changelog says. `aResetStoresNoDeadLetterThatATableHasPassed` has the new rule |
| mirrors, renamed or not, and the move back | `aMirrorStopsEveryTask…`, `aRestoreToBeforeAMove…` |
| restores, skips and offsets that were set, and the two seeded tests | `aRestored…`, `aRestoreAfterASkip…`, `anOffsetThatIsSet…`, `aLossThatKafkaCannotFill…`, `restoresResetsSkipsAndElections…` |
| over 200 tables | The limit is gone. `aPartitionMayFeedMoreTablesThanOneCursorCanList` |
| retention that overtakes, a missing topic, an earlier topic's offset, nulls with defaults | Renamed, with the new refusals |
| a remade topic that feeds another table; a dead letter's offset that an election reuses; a dropped table after an election | **Lost**, and back in `ProgressTest`. All pass |
| a zombie commits no offset | **Lost.** As written it fails: the zombie now commits 3, which is harmless where its successor has stored 5. `aZombieCommitsNoOffsetForRecordsThatNobodyHasStored` holds it to what matters |

### Six files that the first reading missed

A later independent model-run test compared these with 1e1de1ee, case by case. One behaviour had lost its only test.

| removed | verdict | why |
| --- | --- | --- |
| `test_sudden_exits.py`, five tests, when it was `test_unheard_exits.py` | gone with the behaviour, and **three ways restored** | They told a job that had heard of a lost batch from one that had not. Hearing no longer excuses a loss, so each case that expected status 0 for it is now wrong on purpose. Most that expected 1 are in `test_unsettled_losses.py`. A callback, a wait for the first exception and a dropped generator were not, and are there now. They pass. The Ctrl-C case now reads the cursor where it reopened, as the new rule demands |
| `test_worker_races.py` | gone with the behaviour | It tested a race inside the same guess, through classes that no longer exist. "leaves it in a pool" and "ends a thread" hold the outcome |
| `test_known_repeats.py`, a commit that ends in nulls across the rise to level 4 | **restored**, as a test of the stated limit | It was an expected failure, and the fault was not fixed: the changelog now tells users to expect `commit_forgotten`. But nothing checked that such a repeat is not called a conflict, which would be a wrong answer. `TransactionsTest.aRepeatOfACommitFromLevel3ThatEndsInNullsIsNotCalledAConflict` does, and passes |
| `test_known_repeats.py`, two changes of rules on a node of 0.3 | gone with the behaviour | No client of this release supports that node. `RepeatedRulesTest` has the race on today's |
| `test_near_repeats.py`, a stream's batches across that rise | moved | `test_a_batch_of_format_3_is_known_though…` has every assertion, on the fixture `hashed-3` |
| `test_near_repeats.py`, an append, a commit and a post across that rise | moved, in parts | `test_features_fixture.py` repeats a commit and posts that 0.3 stored, and `test_spread_fixture.py` an append. A repeat of those very rows after a rename is no longer tried |
| `test_known_recoveries.py`, jobs that feed each other | moved, and stricter | The fault was fixed. `test_a_backup_holds_the_inputs_of_jobs_in_a_circle_that_never_rest` has circles of 2 and 13 tables, counts the rows, and verifies the result. Its jobs keep their cursors in streams, where the old test's used transactions, which the tests beside it still use |
| `LedgerTest` | gone with the behaviour | The sink no longer keeps its progress in Kafka's commits, so their limit of 4,096 bytes does not bind it. `aPartitionMayFeedMoreTablesThanOneCursorCanList` holds the limit that replaced it |

## The promises

No named promise is weaker than at 0785ddd14 or in 0.4. These statements around them are:

- An acknowledged row reaches a stock reader within ten minutes only through a look-up or `table locations`. A program that lists the folder may wait 16 times as long. The changelog had the step, and the page now gives the time.
- The page said that vended keys open one file, as a signed URL does. They open a whole table, later files too, and `signed-urls` was named as the switch. It is corrected.
- The assumptions say more than 0.4's: a store that fails put-if-absent only while degraded, a paused node beside a bucket that was wound back, and any copy behind the same endpoint, where 0.4 said a current one. For a bucket after the second, "current" has in fact grown from seconds to two minutes.

The changelog lacked four things that a user of 0.4 would meet, and has them now: those two minutes, `dev` with the user's own keys, `compact` joining files, and the moved types of Java's `Call`.
