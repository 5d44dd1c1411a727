# A reading of the tests that the last fixes of 0.4 changed

An independent model-run review, by a model that made none of these changes. It follows [the earlier reading](reading-of-the-tests-that-0.4-changed.md).

| test | verdict | why |
| --- | --- | --- |
| `Ledger.left` (N645) | **narrowed** | The excuse also covered the home's cursors, commits and removals, and tables that were given up. A home whose drop is undone keeps all that came before the loss, so only other tablets of a table whose drop was asked for are excused. Seed 31002711 passes |
| `TornRestoreTest` | **restored** | 0.4 refuses the deletion, but 0.3 allowed it, so such tables exist. The expected failure is back, at level 3, and still fails |
| `test_a_split_hides_no_loss…` | **mended** | It failed by chance: the shard went to the witness and back, so its owner saw the mark and refused the split. The witness now runs alone. The assertions are the same |
| `test_restore.py` | sound | `put_back` already empties the landmarks, and a paused node can write one again. Since N587 that rightly stops the node. `test_witnesses.py` restarts on kept disks |
| `RestoreAuditor`, `Backups` | stricter | A missing stream needs a table that was shut. Losses fail a restore sooner, and runs now keep dropped tables too |
| `LongLifeTest` | stricter | The old expected failure passes at five offsets, and a harsher one has replaced it |
| `test_worker_races.py` | sound | The added call is the one that the exit makes. Without it, an unjudged error would pass the test for nothing |
| `aNewTopicIsStoredOnceThough…` | stricter | It cannot wait for a commit that is rightly withheld. The records still reach the sink under the old id, and the rows must now be exact |
| `aConnectorThatStartsAtTheEndSkipsNothing…` | sound | It demands a stop and then every row, as the test for a single table does. It no longer asks the task to go on by itself, which would double a mirror |
| `aRestoreAmongResetsLosesNoRowInSilence` | sound, with a gap | Its seeds are fixed, and 30 passed on a crowded machine. It restores only once a commit names the table. That leaves out N615, which has its own expected failure |
| `aResetStoresADeadLetterOfATransform` | replaced | It only hid a record. `ConnectLoopTest` and `test_kafka.py` have a transform that throws |
| `late_writes` (N548) | stricter | Fewer files are spared while a table lives, and the same ones after its drop |
| `aLargeCommitAndItsRepeat…` | sound, but for one part | The reply waits only 10 s for its checkpoint, so the test must wait too. Nothing else would merge 9 MiB there. No test now shows that the reply waits at all |
| `RelayTest`, `SmallHeapTest`, `ReceiptLifeTest`, `JvmTest`, `test_backup_contents.py`, `spread_fixture.py` | as strict or stricter | The old cases keep their limits |
| expected failures for N206, N481, N511, N512 and the other sink faults | stricter | Each is now an ordinary test. N481's repeat is the case "begins without text" |

The new tests were read for failures by chance, and only the one above was found. Few of them were repeated.
