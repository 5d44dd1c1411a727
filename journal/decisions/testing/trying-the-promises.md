# Trying the promises on level 5

*Do the promises still hold, now that the log is flat, buffers are used again and commits are filled in from templates?*

An independent model-run test, which wrote none of the code, recorded what clients sent and got back while nodes failed under load. It judged the record against
[each promise](../../../docs/guarantees.md), and read the changes for the mistakes that such speed work invites. It found no lost, doubled or changed row. It found one broken promise, by reading, and that is fixed.

## What was run

All runs shared six cores of a very crowded machine, so they say nothing about speed. All were of commit 14b349093, unless the table says otherwise.

The *mixed load* uses plain HTTP and both clients. It has streams, commits, staged parts, posts and their repeats, deletes, replacements, retention, column changes, checkpoints, scans and PyIceberg.
Its eight tables have one to seven tablets, and its cluster has two buckets. It backs up and restores under load, and its own processes are killed at random. After each run, the judge must also notice 19 lies that are planted in the record. It noticed all of them every time.

A *poisoned* build overwrites memory as soon as it is given back: a pass's read buffer, a file's pages, and the rows that a relay has lent. Any use after release then gives wrong rows at once, and not only in a rare race.

| run | what it did | result |
| --- | --- | --- |
| upgrade | The mixed load on two nodes of 0.4, which were replaced one at a time with one step back, through the rise to level 5. Half the processes had 0.4's clients. 16 faults, 11,906 operations, 3 restores | passed |
| bad store | The mixed load on three nodes, with a store that fails and delays requests and repeats 2% of writes late. 18 faults: kills, empty and old disks, pauses, splits, and writes that land after their node's death. 7,725 operations, 3 restores | passed |
| poisoned | The mixed load on two poisoned nodes with TLS, the bad store and batches of up to 65,000 rows. 8 faults, 1.4 million rows, 2 restores | passed, once [the judge was corrected](#a-false-alarm) |
| bench | Three poisoned nodes, the bad store, 1,101 tables and 1.6 million rows, with a wipe, a pause, a kill, and a backup and restore. Both restarts began with the warm-up. Iceberg read 811 snapshots. At least 176,000 lent frames, 3,000 pages and 500 read buffers were poisoned | passed |
| repeats | Twelve HTTP streams on two tables of three tablets wrote 180 batches of text, with and without lists and maps: on 0.4, on mixed nodes, during the rise and after it. Batches were repeated at each stage, after a wipe of both nodes, and after a restore, both unchanged and with one character changed in the middle row | No changed batch was accepted, and no true repeat was called other rows. A stream's last batch was always told apart. Older ones got `commit_forgotten` as the [rule for repeats](../../../docs/guarantees.md#repeats) allows, after their shard had changed owner |
| types | 21 types of column, with decimals of ten precisions, went through the path that copies batches straight to pages, from the log and from packs. Five tables of one shape differed in sort order, partitioning and tablets, and changed them. One gained a column whose name imitates the metadata's own JSON. Two were restored alone and written to | The Python client and PyIceberg read every value right, and each table kept its own id, spec and order |
| after the fix | The mixed load on three nodes with TLS, built with [the fix](#what-broke). 25 faults, some at the same time: kills, wipes, pauses, cuts between nodes, a power cut, a bad bucket, splits and moves of logs. 13,405 operations, 5 restores | passed |

## The verdicts

The counts are of cases that the judge checked in the first three runs.

| promise | verdict | evidence |
| --- | --- | --- |
| `AcknowledgedRowsAppearOnce` | held | 386 scans, and every value in the bench |
| `BatchesAreAtomic`, `CommitsAreAtomic`, `ReadsNeverGoBack` | held | 1,001 reads |
| `NoInventedRows` | held | 3,624 cases |
| `OffsetsAreExact` | held | 16,306 cases |
| `RestoresAreExact` | held | 1,792 cases, and the bench's restore. Three runs backed up a log with flat objects under load |
| Repeats of batches, commits, parts and posts | held | the run of repeats, 61 commits, 36 parts and 3,638 cases of posts |
| Repeats of a change of a rule | not tried | |
| `CheckpointCoversEarlierWrites` | held | 615 reads, and the bench's 811 snapshots |
| `ReceiptsStayReadable` | held | 259 cases, some five seconds before the receipt expired |
| `SinceGivesExactlyTheNewRows` | held | 269 cases, and 98 after a restore |
| `MergeCommitsAtMostOnce` | held | no doubled row, and `verify` found every cluster and restore sound |
| `MarksNeverGoBack` | held | 1,329 cases |
| `NoCheckpointState` | held, as far as clients can see | checkpoints finished across changes of owner, and the bench abandoned and retried 30% |
| `LostClaimCommitsNothing` | **broken for a scan of a receipt, and fixed** | [below](#what-broke). No pause or cut led to a lost acknowledged row |
| `ListingsAreCurrent` | not tried | no run created or dropped tables while it listed them |
| `EverythingFinishes`, `FailuresAreExplicit` | held | 25,211 operations. The longest waited 30 s |
| `TheRestFinishes` | not tried | no fault was permanent |
| `OnlyLiveDataRemains` | not judged | the runs ended before the waiting periods did |
| `CursorsMatchCommits` | held | 2,329 cases |
| `FencedCommitsStoreNothing` | held | 542 cases |
| `JobsReachEveryOutputOnce` | held for a job with one output, and not tried with several | 157 cases |
| `DeletesRemoveEarlierRows` | held | 483 cases |
| `OnlyAskedRowsAreRemoved` | held, but not tried with `read` | 1,716 cases, and 256 of retention |
| `ReplacesAreAtomic` | held | 861 reads, and 171 scans since a position |
| What a stock reader sees | held | PyIceberg under the same checks, and Iceberg's Java library in the bench |
| After an accepted loss | not tried | |

No run had a table with a primary key.

## What broke

**A scan of a receipt trusted a lease.** To [save a log write](../speed/the-whole-job.md), an owner answered the scan's look-up without proof if its wall clock said that it had written within the last second.
`LostClaimCommitsNothing` says that a deposed owner answers no scan from its old state, after a pause of any length, and rule R7 says that no clock decides safety.
A deposed owner could serve the receipt of a table that had since been dropped. If its clock had stood still, as a suspended machine's can, that was not bounded by a second. The rows themselves were always the receipt's own.

No test saw it, because the simulator never sent the look-up's new field. When we added that look-up to the questions of `FencingTest.deposedOwnerDoesNotAnswerFromItsOldStateEvenIfItsClockStoodStill`, the simulator's auditor failed at once.

| option | why, or why not |
| --- | --- |
| Write the exception into the guarantees | It keeps a gain of 55 to 74 ms in a lone job of about 400. But that gain would come from a weaker promise, and [listings](../shard/listing-without-writes.md) turned a lease down for the same reason |
| Get the proof while the scan runs | The reply still waits for the log write, so a small scan gains almost nothing. Not built |
| **Remove the field** | Chosen. There is one kind of look-up again, which that test covers |

## A false alarm

The judge first failed the poisoned run, because one filtered scan lacked acknowledged rows. They were the rows that a replacing commit had removed. Its writer had been killed before it heard the answer, and all 120 of its own rows lay outside the scan's filter.
So the judge saw the removal without the commit. Every later read of all rows held the commit, until a later replacement took it.
The judge already allowed for a commit whose rows may have been deleted. It now also allows for one whose rows the filter hides, and for nothing else. It judged the same record again, and still noticed all 19 lies.

## What the reading found sound

| suspicion | why it is safe |
| --- | --- |
| A hedge or a retry sends pages that another file has taken | A body never lends its memory. Each copy checks under the file's lock that it is still held, and a late attempt fails with its body cut short |
| A scan reads a recent file while it is evicted | The reader takes a hold of its own first |
| A pass's read buffer is reused too soon | It is released after the last step, whose labels and bounds have been copied by then, and never after a failure |
| A relay keeps lent rows | Rows that cannot be written at once are copied before the call returns, both in the link and in the socket's queue |
| A blank template goes stale | Its key holds the schemas and partitionings, it is compared by the table's rules, and a table whose schema has changed never uses it |
| A stored parent is split at the wrong place | Each marker contains a bare quote, which no string can. Another layout goes to the full parser |
| An early version names a merge that was never committed | It is logged only once each merge is committed with the very same keys |
| A label's cached meaning outlives its table | It is checked against the tablet's removal at every batch |
| A repeat meets the other level's digest | Rows count as others only once every digest has differed |
