# Trying shared reads and versions on demand

*Do the promises still hold, now that a read proves ownership, merges wait for a version, slabs are used again and tables have keys?*

An independent model-run test, which wrote none of the code, recorded what clients sent and got back while nodes failed under load, and judged the record against
[each promise](../../../docs/guarantees.md). It found no lost, doubled or changed row, and no broken promise. It met a race that made restores fail, which is fixed. It also found a gap in the tests, which is partly closed, and a missing upgrade step.

## What was run

All runs shared four cores of a very crowded machine, so they say nothing about speed. The history check had three nodes, two buckets, and three shards before its two splits. Its clients paused two or three times as long as usual.

A *poisoned* build gives each logged batch of up to 8 KiB a slab of its own, and overwrites the slab as soon as it is given back. A reader without a loan then gets wrong rows at once.
As shipped, a shard takes no slab until it holds 1 MiB, so light loads would not reach that code at all.

| run | what it did | result |
| --- | --- | --- |
| history, poisoned | A freeze, a kill, a stop, outrun standbys and a slow bucket, with a backup and a restore. 21,935 calls, and over 4,000 slabs overwritten | passed |
| history, poisoned, default `retention` | So that woken owners prove by a read. The bad store, a freeze, a frozen mover, an isolated node, outrun standbys and a wrong clock. 26,664 calls, and over 7,000 slabs | passed |
| history, on 63c481d5d | TLS, a flood and 16 merges a version. All nodes killed, a wipe, a killed store, a cut link, an old disk and a freeze, with a backup and a restore. 2.45 million rows | passed |
| deposed owners | Four times, an idle owner was frozen. Its successor wrote, dropped tables, trimmed about 120 log objects, and twice split a shard. Look-ups of five kinds waited in the frozen node's sockets, and its listings of the store were delayed as it woke | All 90 direct look-ups got `moved`. All 11 catalog loads and 4 listings were current. Before each freeze, the same look-ups made no log write |
| waiting merges | 16 tables, four with a key, took drawn appends, commits, deletes, and changes of columns, partitioning and order, with a merge after each append. Twice, all nodes were killed, and then came `table locations`, a backup, a restore and `restore --table`. The second restart was on the restored cluster | All 123 reads equalled a plain model. `table locations` had to build 21 versions |
| simulator, poisoned | 200 fresh seeds, in which every look-up asked for proof by a read, however old its receipt | passed |
| model | `ANSWERS`, and its four flaws | safe in 2,770,194 states, and all four caught |

## The verdicts

The counts are of cases in the three history runs.

| promise | verdict | cases |
| --- | --- | --- |
| `AcknowledgedRowsAppearOnce`, `ReadsNeverGoBack` | held | 766, and the values of 255,223 batches |
| `BatchesAreAtomic`, `NoInventedRows` | held | 2,063 |
| `OffsetsAreExact`, repeats of batches, repeats of a rule's change | held | 4,365, 35,373, 195 |
| `RestoresAreExact` | held | 251, and the run of waiting merges |
| `CheckpointCoversEarlierWrites`, `ReceiptsStayReadable`, `SinceGivesExactlyTheNewRows` | held | 2,666, 1,183, 56 |
| `MergeCommitsAtMostOnce`, `MarksNeverGoBack`, `NoCheckpointState` | held | 7,865, 18,288, 1,858 |
| `LostClaimCommitsNothing`, `ListingsAreCurrent` | held | 9,925, 96, and the run of deposed owners |
| `EverythingFinishes`, `FailuresAreExplicit` | held | 959, 108,445 |
| `CommitsAreAtomic`, `CursorsMatchCommits`, `FencedCommitsStoreNothing` | held | 113, 174, 50 |
| `JobsReachEveryOutputOnce`, with two outputs | held | 252 |
| `DeletesRemoveEarlierRows`, `OnlyAskedRowsAreRemoved`, `ReplacesAreAtomic` | held | 185 |
| `KeyedReadsArePrefixes`, `OneRowStandsForEachKey`, `ChangesKeepCopiesExact` | held | 2,079, 728, 304 |
| A stock reader's version never goes back, and has every merge | held | 3,141, 34 |
| `TheRestFinishes`, `OnlyLiveDataRemains`, an accepted loss, the upgrade, limits on waits | not tried on real nodes | |

Nothing counted how often passes overlapped, a relay held a batch, or a first batch passed a backlog. So those three were read, and only perhaps run.

## What was found

**A restore sometimes failed with `ArrayIndexOutOfBoundsException`.** Two of about 30 restores did, in further runs of the waiting merges on 63c481d5d. `ShardMap` filled two arrays at its first look-up, one after the other, and a restore's threads share the map.
A thread that saw only the first array got index -1. So the restore stopped with an error, and put no table in a wrong shard. By the time that we had a trace, 6df237b67 had fixed it. We read that fix, and did not run it.

Our first guesses were wrong: Avro's shared readers, and a keyed table's merge without a version. The same seed passed when it was run again, and so did 18 restores of that run's backup.

To try the second guess, we had the store refuse every version. `table locations` then gave all 16 tables right, the keyed ones too. That run's restore met the race, so a keyed merge without a version was not restored.
An earlier try showed four keyed tables without their last writes. It had killed the nodes without waiting for those merges, while the store answered 500 to versions, and the command promises only merged rows. All four were right once nodes were back.

**Few tests let a deposed owner prove by a read.** A look-up writes once a tenth of `retention` has passed since the log's last object. That is 0.1 s in most scenarios, at most 1 s in the simulator's random runs, and 0.8 s in the history check.
A takeover usually takes longer, so there a deposed owner writes, as in 0.4. With the default of an hour it reads.

To measure the gap, we made the log ignore what its read had found. `FencingTest`'s deposed owner still gave `moved` to a scan's reading, a look-up and a missing table. Among the look-ups of the three tests that we ran, only one catalog load noticed.
`ProofByReadingTest` now asks all of `FencingTest`'s questions under a long retention, and four of the five notice. The fifth is a seal, which always writes. The mutation is `R06-take-any-read-for-proof`.

Two runs of random seeds with that mutation, one of them with every look-up proved by a read, reported nothing before their limit of 200 s. We do not know how many seeds they reached. So the 200 seeds above may say little about deposed owners.

**Java's `async().tables().describe` gives an older receipt than in 0.4.** It no longer has waiting merges published. The changelog now says to call `lookUp`.

## Were the checks weakened?

No. The auditor accepts a read only for answers that change nothing, only from the true owner, and only of the true next position, at a step after the request came. That is the instant which `LostClaimCommitsNothing` asks for.
The model's read has three steps where it had one, keeps its assertion and its three flaws, and has a fourth. Its page still gave the former count of states, which is corrected.

## What the reading found sound

| suspicion | why it is safe |
| --- | --- |
| A trim frees the position that a paused owner reads | Its successor's link lies there, and links are never trimmed. No read is sent while an earlier write is in flight |
| A read passes after an accepted loss | It makes the same checks as a write, the end of the incarnation among them |
| A look-up that waits through a move is proved by an earlier write | No read begins while the log is leaving, and all that counts in the new segment was sent after the request |
| A split proves a waiting look-up, as a hand-over did | Both are fences, and a fence closes the log first |
| A scan reads a slab that is used again | It gets copies, or a loan that never ends. Only a pass and a pack end theirs, after encoding |
| The later of two passes commits although the earlier failed | Its record waits for the earlier one's, and the state refuses a merge that does not follow the last |
| A relay holds rows that were only lent | They are copied when the frame is written. Only the flush waits |
| A first batch passes its own stream's earlier ones | It passes only if its table holds and awaits nothing, and offsets keep the order in any case |

## What is left

Give one of CI's history runs on S3, and some of the simulator's seeds, a long `retention`. Have the simulator's clients ask former owners more often, until random seeds notice the new mutation.
