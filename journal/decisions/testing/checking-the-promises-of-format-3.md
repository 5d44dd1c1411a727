# Checking the promises of format 3

An independent model-run check, by a model that had written none of the product. It then wrote the two fixes named below. The machine was crowded throughout, so no wait here is a figure for speed.

## Where each promise is judged

Paths are under `proof/history/history_check`. `tests/test_judge.py` doctors an honest record in each way that a check must catch.

| promise | recorded by | judged in `judge/` |
| --- | --- | --- |
| acknowledged rows appear once, whole and unchanged; offsets are exact | `load/writer`, `library`, `reads` | `writes` |
| a checkpoint covers earlier writes; receipts stay readable; merges commit once | `load/checkpoints`, `versions` | `checkpoints`, `history` |
| a position gives exactly the new rows | `load/reads`, `transactions` | `checkpoints`, `removals` |
| a transaction's rows go with its cursor; a job handles each row once | `load/transactions` | `transactions` |
| deletes, replacements and retention take only what was asked; columns keep their values | `load/pruning` | `removals`, `columns` |
| a lost claim commits nothing; listings are current; all work ends; failures are explicit; garbage goes | all of the load | `service`, `waits` |
| a relay never acknowledges by itself, and reports doubt | the Python client's jobs, and calls through any node, under freezes, kills and cut links | `writes`, `service`. The record cannot tell which of that client's calls were relayed |
| **new:** a key stores one post | `load/posts` | `posts`, `writes` |
| **new:** a restore has the rows, offsets, cursors, positions, removals and keys of its backup | `load/backups`, with `--backups` | `restores` |
| a log that moves loses nothing | `slow bucket`; **new:** `kill a mover`, `freeze a mover` | all checks |
| the placer decides no safety, and is replaced | it is killed, frozen, cut from the store and isolated; **new:** `double the placer` | all checks; **new:** `OnePlacerRemains` |
| the rest finishes beside a broken table | `--break-tables`, not run this time | `service` |
| what follows `accept-loss`; `restore --table` | not recorded | left to the simulator and the acceptance tests |

Of the new parts only posts run in `scripts/test`. The others start more processes or wait on deadlines, which a crowded machine could miss.

## Two checks that had been weakened

**`LastingDamage` is strict again.** It excused every table with sealed rows and a folder in the dead bucket, because a node holds back requests that the store then never sees. It now watches what nodes *ask* of the store.
It also excused a table for any pack of its shard, and now only for packs of its own rows. No seed failed for either.

**Uploads that land after their sweep stay excused,** because the guarantees let them stay, and the check's waiting periods (0.7 and 2 s) are shorter than its faults (15 s). The excuse could hide a sweep that comes too early.
So without `--busy-machine` such an upload must now land within 5 s of a fault. And two simulator tests, each with a mutation, hold the sweeps to their waiting periods. No run below needed the excuse.

## Runs

"Before" is the code at "Give the figures of the latest runs". "After" is at "Keep late copies of requests from undoing an accepted loss".

| run | code | result |
| --- | --- | --- |
| seeds 4100001 to 4110000 | before | **2 failed:** [late copies undid an accepted loss](../../bugs/repair/late-copies-undid-an-accepted-loss.md) |
| seeds 4200001 to 4210000 | after | **1 failed, and is not fixed:** 4206918 meets the case that that entry leaves open, a lost table made again under its id |
| 73 mutations | before | `R12-sweep-without-looking` passed its named test. It has a new one in `OrphansTest` |
| 73 mutations | after | 71 noticed. `L2` and `L8` inserted by line number, and no longer compiled. Anchored to a line, both are noticed |
| history: backups, two placers, movers; 318 s | before | passed: 20,711 calls, 1 restore, 9 logs moved, twice two placers |
| history: posts, a freeze, a killed placer; 69 s | a first form of the fixes | passed: 46 posts |
| history: backups, posts, 8 faults; 278 s | after | passed: 46,027 calls, 305 posts, 2 restores, 10 logs moved, once two placers |
| the three history suites of `scripts/test` | "Let the compiler bet on branches that are never taken" | passed |

Running every test for every mutation would take over a day of one core, which is why nobody did. Each now runs only its named test, which is also stricter.

## The soak

61 minutes on the code before: 29,280,000 rows and 20 faults, with no row lost, doubled or wrong.

| by quarter | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| resident memory of the node that stays up, MB | 1,420 | 1,423 | 1,426 | 1,425 |
| its live heap, MB | 184 | 209 | 239 | 234 |
| unmerged MB | 29 | 28 | 29 | 28 |
| objects, thousands | 168 | 442 | 716 | 988 |

In five samples it had 170 threads, and 155 to 160 file descriptor objects on its heap. The store took 17 GB of disk.

**Objects did not level off,** since the script left `history` at seven hours. It now sets 4 minutes. A run of 24 minutes with that, on 150 tables, had 16,600 objects at minute 13, and 17,600 to 18,600 from minute 15 on.
Nine level minutes cannot show a slow leak.
