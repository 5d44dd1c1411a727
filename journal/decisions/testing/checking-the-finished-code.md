# Checking the promises on the finished 0.3.0

An independent model-run check, by a model that had written none of the product. It repeats [the earlier one](checking-the-promises-of-format-3.md), whose table says where each promise is judged.
Since then came the engines' writers, repeats of posts across changes, the beat, the handling of floods, the spare connection, others' word for a death, and a stream's first row.
Everything shared ten crowded cores, so no wait here is a figure for speed.

## Promises that are new

| promise | judged by |
| --- | --- |
| a post's repeat gets the same answer after any change of columns | the history check, for added and widened columns. A script of this check's own did renames and drops under faults. It is not kept |
| other rows at a stream's offset 0 are refused | that script |
| a writer that moves to its spare connection loses and doubles nothing | the simulator, the soak and the history check's Python jobs. No record says when a spare was used |
| Spark and Flink store each row once | **only their own tests,** which kill a node once. No independent record was made |

## Runs

These are on the code at "Let in a large append that small ones keep passing".

| run | result |
| --- | --- |
| seeds 8800001 to 8804000, and 8900001 to 8901000 | none failed. **The aim was 20,000.** A seed costs over a core-second, and the other runs came first |
| 73 mutations | all noticed |
| history: every fault, with backups; 780 s | passed: 119,139 calls, 771 posts |
| history: two placers, killed and frozen movers, backups; 262 s | passed: 28,028 calls, 14 logs moved, twice two placers |
| history: four nodes, TLS, a flood and a broken table; 221 s | passed: 1,960,107 rows, 9 faults |
| history: every fault, with waits judged in crowded seconds too; twice | **both failed,** on waits alone: [a delete kept a burst's worker](../../bugs/table/a-delete-kept-the-worker-that-it-gave-way-for.md). The runs above excused nearly every wait |
| the 121 [scripts of earlier faults](old-reproductions-run-again.md) | 113 pass. The same six no longer fit, and the same two known faults show. No control was run |
| posts and writers that start over, under 63 changes of columns and 9 kills and freezes | passed: 594 posts stored once, 610 repeats answered alike, 320 other rows and 94 false starts refused |

These repeat it after the last planned fixes, at "List the hasty handover among the known issues". The soak, the mutations and the scripts were not repeated.

| run | result |
| --- | --- |
| seeds 9100001 to 9100500 | none failed |
| seeds 9200001 to 9201000, with the delete mended too | none failed. This check wrote that fix, and another model read it |
| history: every fault, with backups; 572 s | passed: 105,743 calls, 669 posts |
| history: two placers, movers, backups; 293 s | passed: 34,203 calls, 6 logs moved, 2 restores |
| posts, under 90 changes of columns and 10 faults | passed: 693 posts, 685 repeats |

## The soak

61 minutes: 29,280,000 rows and 20 faults, with no row lost, doubled or wrong, and no false receipt. The longest gap in a table's writes was 13.4 s.

| median by quarter | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| resident memory of the node that stays up, MB | 1,384 | 1,389 | 1,396 | 1,397 |
| its live heap, MiB | 155 | 183 | 192 | 219 |
| unmerged MB | 25 | 25 | 25 | 25 |
| objects, thousands | 164 | 338 | 339 | 336 |

Objects were level from minute 18, and threads throughout. **The live heap was not.** Byte arrays grew in size and not in number, as [the Parquet workspaces' once did](soak.md#the-last-megabyte-a-minute).
That was mended, and no heap was dumped this time, so the cause is unknown.

## Changed tests

| test | what changed | verdict |
| --- | --- | --- |
| `TroubleTest`, a half-starved machine | Its limit went from 1.5 to 2 times the calm burst, in the commit that tests the spare connection | **Looser, and not restored.** Seeds 1 to 3 give 1.43, 0.95 and 1.78, so the product meets 1.5 only by luck. Twice is the limit for the other slow nodes, and the fault that it guards against took about three times |
| `LoadedPlacementTest` | It asks for the status after 5.5 s, not 6 | That left the time after 6 s unjudged. **It now asks at 6.5 s too,** and must be told of the held log |
| `RemovalQueueTest` | It no longer checked that six rewrites were held | **Restored** |
| `WokenChildTest` | Two audits of the store are off once it is wound back | Sound. They assume a store that keeps its objects, and no drawn run turns them off. What a client may be told is checked as before |
| `FloodTest` | More rows are offered | Stricter. The limits are the same, and no writer may run dry |
| `PacedPollingTest` | A task no longer brings a poll forward | It follows a changed design. Replies still go at once, a few clients still never wait, and polls are held to 16 ms apart, where it was 8 |
| `test_posted_rows.py` | The repeat that must succeed after `restore --table` lost its float | Narrower. A repeat with a widened float is refused there, as the manual allows, and the test holds that |
| `StallTest` | Its load was eased for 12 minutes | The load is back, and the starving that it had shown is mended |
| `LateCopiesAfterALossTest` | A lost table of one tablet may be made again | As strict about the promise: old positions, tickets and tokens must fail |
| `test_misfit_nodes.py` | A start with a full temporary folder is no longer expected to fail. The node that must exit now has no writable folder at all | Stricter: the first must also have loaded its native library |

## The fixture

The specimens had `first_row`, but the buckets were older than it. So nothing held the value of its hash, an `ended` key, or a post's key with the schema id -2.
`mended-3` and `features-3` were written again, which is allowed until the release, and their tests now use all three. The test of the first two fails on the old bucket.
