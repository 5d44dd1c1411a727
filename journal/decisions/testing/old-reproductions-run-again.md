# The scripts that showed earlier faults, run again on 0.3.0

A fix's own test is written by whoever made the fix, and later work can undo it in ways that the test misses. So an independent
model-run test ran the finders' scripts, unchanged, on the commit "Rewrite the changelog for users of 0.3.0". They use real nodes on
loopback. Up to ten ran at once on nine cores, each with a limit of about three minutes.

| result | scripts |
| --- | --- |
| fixed: the script passes | 112 |
| no longer fits | 6 |
| still fails | 2 |
| not run to its end | 1 |
| in all | 121 |

## Still fails

The manual already had both, and each has a test that is expected to fail.

| script | what it showed | test |
| --- | --- | --- |
| `known-bugs K2` | The only node is killed, and the store loses log objects that no heartbeat has reported. `status` is then healthy, with 3 of 4 rows. [The guarantees assume this away](../../bugs/repair/k2-a-loss-that-nothing-shows.md). | `test_known_restores.py` |
| `polars-fails-on-struct-filters` | [Polars panics](../../bugs/readers/n65-polars-struct-filters.md) on a filter on a struct that holds a timestamp. | `test_known_readers.py` |

## No longer fits

| script | why | the test that covers the fault |
| --- | --- | --- |
| `known-bugs K3` | It reopens a stream that `accept-loss` has stopped, and does not expect `stream_fenced`. | `test_accept_loss.py`: `test_a_writer_whose_rows_the_home_lost_is_stopped_and_the_table_can_be_mended`; `test_lost_log.py` |
| `known-bugs K4` | The same. | `test_accept_loss.py`: `test_a_writer_whose_rows_outlived_its_stream_is_stopped` |
| `known-bugs K7` | `accept-loss` refuses the torn copy and names its 12 tables. | `test_restore.py`: `test_a_torn_copy_is_refused_by_name_and_is_not_healthy` |
| `woken-node-finishes-an-undone-drop` | It restores in place, [which is now refused](../repair/no-restore-in-place.md). | `test_restore.py`: `test_a_copy_that_stopped_half_way_is_not_restored_until_it_is_finished` checks the refusal |
| `woken-node-publishes-an-undone-merge` | The same. | The same. |
| `copy-refused-while-original-runs` | It reports a fault, but appends a row to the copy and then expects the copy to be unchanged. None of 24 tables was wrong beside the original, and no row reached the original. | `StrangersTest`, `test_lineage.py` |

## Not run to its end

`spark-follower-stuck-after-quiet-spell` was stopped at 180 s, a limit that was too short for it: its waits alone take 158 s. It had followed
four of six batches without an error, but never compared the rows. `HistoryTest.theLastAppendBeforeAQuietSpellOutlivesTheNextCommit` covers the fault.

## What this does not show

Each script gave one verdict, and no control was run. A pass is the script's exit status, and its output was not read. A script that needs a race
may have missed it on the crowded cores. Four scripts were first started in the wrong folder, could not find their files, and passed from the right one.
The project's tests that are named here were not run as part of this.
