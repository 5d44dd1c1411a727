# Verdicts on the tests that were loosened before 0.4

An independent model-run judgement of K157 to K176 and K186, by a model that made none of the changes. K164 and K171 to K173 were judged with their bugs.
It read the change or today's check. Rows marked † rest only on the earlier readings' accounts.

*Restored* is strict again. *Sound* needs nothing. *Weaker* is still too loose.

| id | verdict | why |
| --- | --- | --- |
| K157 | **weaker** | `--busy-machine` excuses every crowded second, so CI hardly judges waits. A run needs cores of its own, and the machine was too crowded to try one |
| K158 † | sound | No check changed. The system was fixed |
| K159 | excuse sound, bound **weaker** | The check's sweeps are shorter than its faults, and the store's trail must prove each object late. But that a fault held it up is not checked in CI, where an early sweep would pass. That needs K157's quiet run |
| K160 | sound | Seeds 1 to 5 now give 1.35, 1.08, 1.87, 1.31 and 1.56. No document promises 1.5, which only some seeds meet. Twice is the limit for every other slow node. The commit should have said so |
| K161 † | sound as tests | The assumptions fix nothing, but each keeps its expected failure |
| K162 | wrong, partly **restored** | A bug leaves the list when it is fixed. K124, K131 and the rest of K146 have expected failures again. K131 shows in the simulator too, once nodes are nearly full and most tables are flooded |
| K163 † | wrong for K103, K104 and K106 | A stated limit is no fix, so they count as bugs. The clear refusal of a batch that would end the node is sound |
| K165 | sound, narrower | An heir is named before the death, and a full one serves sooner than none. Moves and drains still avoid it. The spread beyond six shards was not examined |
| K166 | partly **weaker** | The overload is now twice the measured capacity, and the real crawl is an expected failure. A lossy link's time to replacement is still not asserted, though its relief, the share served and the burst are |
| K167 | partly **restored** | A plain kill of any node is in the round again. Backups, two placers, killed movers and broken tables are still not in CI's runs |
| K168 | **weaker** | `test_rolling_upgrade.py` rolls under load again, but no suite runs `--roll-from`, so none rolls under faults |
| K169 | **weaker** | Each excuse needs an accepted loss. But `stream_fenced` is then excused for good, and no seed has both a backup and a loss. Both need new rules in the auditors |
| K170 | sound | Those audits assume a store that keeps its objects. Only a test that breaks that turns them off |
| K174 | one **restored**, the rest sound | `test_reloading.py` again has each node report both, without wanting health. `test_posted_rows.py` used the status only to pick its victim. `test_old_files.py` is about decoding, so its files must stay |
| K175 | one **weaker** | Clients are upgraded after nodes, so old nodes are read by the old command. The five more calls ask for routes, and the bound on appends is the same. Nothing in `SchemaFeedTest` would notice if `StreamCalls` stopped forgetting schemas |
| K176 † | sound | Restored earlier. `TroubleTest`'s relief, `LoadedPlacementTest`'s second look and the narrow excuse for `limit_exceeded` were seen in today's code |
| K186 | two **restored** | `soIsOneInABusyCluster` is back with its limits, and fails on all three seeds, as expected (K184). `test_removing_rows.py` draws 20 changes again, and passes. The bound of four rewrites a day caused a wrong answer, and rightly went |

## Open bugs that have no test

| id | why |
| --- | --- |
| K119 | The record was lost, so nobody knows which check failed |
| K123 | It takes an hour on real nodes, and the cause is unknown |
| K128 | It showed only on thirty machines. `CascadeTest` is the simulator's version, and passes |
| K135 | The cause is unknown, and a test could not tell it from a crowded machine |
| K142 | These are seconds of real links and cores, or need a million tables. None was tried. The scan at a frozen node could have one |
