# The history check of 0.5, on separate machines

*Do the promises hold when machines lose power, and why did one old run there fail?*

## The questions

One machine cannot answer either, because a killed process keeps its page cache and its kernel closes its connections.

1. The flat log, keys, jobs and versions on demand have never met a loss of power, a one-way cut or a replaced machine. Do [the promises](../../../docs/guarantees.md) hold there?
2. [One old run](../../bugs/testing/k15-a-failure-whose-record-was-lost.md) failed, and its record was lost. The guess is that the check left out requests to a machine that had lost power.
   If so, that commit with its own check fails again when power goes late in a run, and the same record passes once those requests are put back. Does it?
3. Rounds 1 to 5 ran before the release's last changes, such as compressed logs on a full link, a start that no longer waits for a settled cluster, and the check's new recorder. Do the promises still hold on the final code? Rounds 6 to 8 ask that.

The smallest cluster that answers is four machines for nodes, so that two can be cut from two, one for the store and one for the clients.

## What the check lacked

An independent model-run test, which wrote none of the code, listed the promises in the manual and compared them with [the check](../../../proof/history/README.md).

| promise | was it judged? | planted fault, and what noticed it |
| --- | --- | --- |
| A keyed table's scans, receipts, changes and stock readers | yes | |
| `get` of a keyed table sees every acknowledged write | **no,** only a receipt's `get` | A `get` reads only the base table: `GetsSeeEarlierWrites`, in 3 to 10 of 13 cases in each of three runs |
| A catalog load has a waiting version made | yes | |
| So does a `base_only` scan | **no** | The scan does not ask for it: `BaseScansShowEveryMerge`, in all 7 cases |
| A job's commit reaches every output once | for scans, but **not** for the base table | |
| An output is at most one commit behind, and has every commit before the job opens again | **no** | An opening does not wait, and one output is finished 6 s late: `OutputsKeepInStep`, in 7 of 52 cases |
| The flat log keeps records in order | yes, by what reads return | `R01-move-batches-ahead-of-a-record`: 25 checks. That run was cut short, which by itself fails one |
| Passes on a standby | [not in the product](../shard/passes-on-the-standby.md) | |

No older check noticed the first three faults. The new cases add almost no load: a `get` takes the place of one keyed scan in five, and the others cost a small scan every few seconds.

**`OutputsKeepInStep` missed its fault twice.** Its first form knew that a run had committed only once that run had ended, but the run that matters is still waiting for its output.
It now asks the opening itself: an id that was fed, and is not among the opening's new rows, must be in every output. With a delay of 2 s that form missed the fault too, since few openings fell in so short a time.
So the check notices only a wide window. The simulator has the narrow ones.

It still leaves out `table describe` and `table locations` as makers of versions, a job whose tables change, and the Java client.

## The rounds

Nodes and the blob service had 4 cores each, and the clients 8. Each node's machine ran a node of two clusters, so every fault struck both. Each cluster had two buckets.

- **Quick** has 12 shards, the `s3` profile, waiting periods of seconds and ballast.
- **Bad** has TLS, the `s3-bad` profile, a flood, and the default `retention`, so that owners prove by reading.

| round | nodes of | seconds | faults | batches acknowledged: quick, bad | checkpoints | changes of owner | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | a7eaeef4e | 200 | 9: cuts, two of them one-way, a pause of 25 s, power lost on three nodes and the store, a wipe | 7,397, 24,600 | 3,031 | 72 | both passed |
| 2 | a7eaeef4e | 240 | 20 drawn at random: power lost 9 times, 5 wipes, cuts, pauses, a kill and stops | 6,982, 27,723 | 3,141 | 95 | both passed |
| 3 | 2640e880a | 230 | all power lost at once, clocks 600 s ahead and behind, a machine destroyed and replaced, 15% packet loss, a paused store, a link of 10 Mbit/s, a one-way cut | 9,056, 29,440 | 3,480 | 59 | both passed |
| 4 | 1154ce5d0 | 240 | 19 drawn at random, with three clocks left 30 or 600 s behind | 16,182, 32,542 | 4,787 | 136 | quick passed, and its buckets emptied once the clocks were right. **Bad failed `EverythingFinishes`** |
| 5 | 1154ce5d0 | 240 | the same 19, with two clocks 30 s ahead and one 600 s behind until the faults ended | 12,189, 33,071 | 4,930 | 105 | both passed |
| 6 | 01f6ecb70 | 240 | 20 drawn at random: 8 cuts, 8 jumps of clocks, 2 pauses, power lost on the store, and on a node with a wipe | 12,198, 34,810 | 5,186 | 85 | both passed |
| 7 | 01f6ecb70 | 240 | 24 drawn at random: power lost 5 times, 5 cuts, 9 jumps of clocks, 2 pauses, 2 kills and a stop | 7,790, 33,033 | 4,285 | 78 | **Quick failed `EverythingFinishes`,** [by a fault of the product](#round-7-an-expired-receipt-that-says-run-it-again). Bad passed |
| 8 | 01f6ecb70 | 240 | all power lost at once, a clock 600 s ahead, a machine destroyed and replaced, 15% packet loss, a paused store, a link of 10 Mbit/s | 16,353, 33,936 | 4,974 | 44 | both passed |

**No round lost, doubled or changed a row.** After rounds 1 to 3 and 6 to 8, `verify` found both stores sound, though by then the check had dropped its tables.

**Round 4's failure was the run's mistake.** One table's retention had not removed its overdue rows 180 s after the load. Two nodes' clocks were still 600 s behind, and [a row must be too old by both clocks](../../../docs/removing-rows.md#retention).
The check's page says to add a clock's error to `--settle`, and we had not. To test that reading we left the cluster running and counted: 127 such rows in each of five counts, and none 8 s after the clocks were set right.
Round 5 has the same seed and limits, and sets the clocks right when the other faults end. The seed does not fix the clocks' errors, so they differ.

Round 2 was meant to have wrong clocks too. A mistake in the script left them within a second or so, which only its log showed.

No round judged waits, since faults overlapped and three clusters shared four cores at first. None made backups. Only round 4 waited for empty buckets.

An independent model-run test, which wrote none of the code, ran rounds 6 to 8, once each, for 15 core-hours. In round 8 the machine that lost packets took its link for full, and compressed 3,663 log objects.
That was after the loss of power, so no round is known to have read such an object after one.

## Round 7: an expired receipt that says "run it again"

Two followers of keyed tables never finished. Each was scanning a receipt that had expired, and all four nodes answered `unavailable`: "the scan took so long that its rows have moved to other objects: run it again".
They did so for over 200 s, long after the last fault, until the check dropped the tables. No check of rows failed, and both receipts were past their `readable_until`.

The record, the nodes' logs and a copy of the store give the cause:

1. A receipt lasts 8 s in that cluster, and for 80 s the check's own process ran up to 20 s late. A node's audit log shows calls answered in 0.2 s that the record times at 16 s. So the followers outlived their receipts, which is allowed.
2. The node that replaced those versions had a clock 600 s ahead. It filed their metadata files for deletion 600 s late, which is the safe side. The store's trash still listed them, due at 765 to 783 s of the run.
3. Later owners had right clocks, and so deleted the versions' other files first. This step is inferred, since the tables' folders were gone when we looked.
4. A scan of a receipt gets `no_such_table` only if the metadata file is gone. For any other missing file, `ScanFailures.explain` plans the *current* table, does not find the file there, and says to run the scan again. That helps a scan of a table, and can never help a scan of a receipt.

So step 4 is a fault of the product: a lasting failure has a code that tells clients to retry. It lasts until the metadata file goes, here as long as the clock was wrong. `Locator.explain` made the same call in 0.4.0.
The likely fix is for it to answer `no_such_table` when the name is pinned. We did not build that, or repeat the round.

## The old failure

In the first three rounds the machines also ran c48c24dc3, one of the two commits of which the lost run may have been, under two copies of its own check. We changed only one thing: at its end the check wrote the calls that were still open to a second file.

| round | last loss of power or of a machine, before the load's end | that commit's verdicts | calls missing from the records | with them put back |
| --- | --- | --- | --- | --- |
| 1 | about 10 s | **both failed** `NoInventedRows`, `BatchesAreAtomic` and `OffsetsAreExact`, and one `CountsAreExact` | 9 and 38 | both passed |
| 2 | about 30 s | **both failed** all four, and one `FiltersKeepTheirRows` | 207 and 160 | both passed |
| 3 | about 140 s | both passed | 18 and 39 | |

So that check fails, with a sound product, when a machine loses power near the end: four records of four. It recorded a call only at its reply or after 60 s, and a dead machine sends neither a reply nor a reset.
A batch that the machine had stored then looked invented. Nothing else failed in the six records of that commit.

**This does not prove that the lost run failed so.** Its record is gone, and so is the time of its faults. But the rounds of that time did cut power, and this cause needs nothing more.
The other known candidate, a deadlock, showed in one record of 42. Both were mended before 0.4.0, and the log has been rebuilt since. So the entry has left the known issues.

## Two changed tests, reviewed

- **The recorder now compresses on a thread of its own** (9c421e7f1). It is as strict. A call is still stamped before it is sent and after its reply, the limits are the same, and calls that are open at the end are still recorded. The rounds above had the older recorder.
- **`test_stalled_rewrites` lets `status` be unhealthy if it names the stalled rewrite** (18da5280c). That is right while the test refuses the rewrite. It is slightly weaker in two ways: the last call, after the store has recovered, gets the same allowance, and a second cause of ill health would pass beside the stall.

## Four later changes to tests, reviewed

These were judged by reading only.

| commit | as strict? |
| --- | --- |
| 1442f1085 | Each assertion about shards stands. **Slightly weaker in one way:** `shards_of` used to demand a healthy table at the first asking, also just after a creation or a restart, and now waits for one. It retries any failure of `status` |
| 3aa4f612f | Yes. It adds a fault and changes no check. If the faults end first, the node goes on taking its link for full |
| 307c6daa0 | Yes. The tests now match words that tell the two stops apart. Its new expected failure has one assertion for four faults, so it will not notice a fix of only some |
| 3d6665d0a | Stricter: it closes both gaps named above. After the recovery it asks for the cluster's status, and no longer for the table's |

## What is left

- Fix round 7's fault. Its test should delete an old receipt's data files, keep its metadata file, and scan it.
- No round ran 20fcae394, which changed when a request to the store times out, or anything later.
- We do not know why the check's process fell behind in round 7.
- Backups, restores and an upgrade have not met a loss of power.
- The store here is the blob service. No real store has been tried with these faults.
