# Deleting and replacing rows: cuts between commits, and rounds that split and then drop

**The problem.** No row could be removed. [An earlier design](removing-rows.md) was never released, and a reading found four faults in it.
Since then a [stamp](stamps-and-timelines.md) has become only a sequence number, so its tags of tablet and generation are gone too.

| the earlier fault | now |
| --- | --- |
| `overwrite` snapshots, whose rows Spark's incremental scan misses | Files are split in a `replace`, and dropped whole in a `delete` |
| Progress was a list of manifests still to do. A widening replaces them, so the delete never ended | Progress is what is known of immutable files, which nothing can make wrong |
| Maintenance passed over damaged files | A removal fails on one |
| A delete from before `accept-loss` could take later rows | Cuts are state, and `accept-loss` forgets them all |

Only the chosen options were built. The others were argued.

## Which rows came before the delete

| option | why not |
| --- | --- |
| Stamps with a tablet and a generation | Every sorted file pays for them for ever, deletes or none |
| One sequence number as the line | The home must hold back every tablet's later rows until the slowest has merged, even for an abandoned delete. Two cuts that reach two tablets in different orders would then wait for each other |
| Cuts only in the home's memory | A new owner cuts again, further on, and takes rows that a mended job wrote meanwhile |
| **A stored cut, and a set of stamps** | chosen |

The publisher never mixes the two sides of a cut in a commit, but takes them in any order. The home notes the last stamp before the first later commit, and any
*stragglers* after it. It holds back only a tablet whose cut it has not heard of, for one round trip. The home carries the cut, since a client that died halfway would hold it for ever.
A record that breaks these rules makes the home forget the cut, so a bug there fails a delete and stops no checkpoint.

The cut also holds the count, which is therefore exact through a takeover. The filter is never stored. A stored delete would go on after Ctrl-C, and put the customer's name in the log.

## One job for all three

Compaction knows nothing of a removal. Its output is a new file, which the next round reads if its stamps and statistics allow a match. A row is compacted
a logarithmic number of times, so that ends. Only a round that finds nothing ends a delete, since a published round may have been given up.

A replacement's rounds only split, and its commit drops. Compaction is kept out meanwhile, or it would join what they had parted. The commit splits latecomers in its own turn.
Doing everything in that turn was simpler, but would hold up the table's checkpoints for a whole rewrite. The price is that replacements queue with maintenance, two at a time on a node.

Each side of a split decodes the file by itself. Decoding once would be quicker, but needs a second way through `FileRewriter`.

## What was wrong at first

| fault | found by |
| --- | --- |
| With two open cuts, the publisher took a tablet's later merge and left out the two before it | the simulator, seed 115 |
| `verify` reported every table that had had a delete, since it held fewer rows than were acknowledged. Summaries now count the removed rows | the acceptance test |
| A slow round took a version that had been replaced and deleted for a damaged one. Damage now counts only if two rounds in a row meet it | the simulator |
| A version's snapshots shared one time. The manual's Spark recipe finds the newest by time, and could have begun from the middle of a replacement | reading the recipe |
| The PyIceberg recipe would have taken a replaced day twice, in silence. The `append` is now marked | the same |

The new actions also changed the simulator's draws, and seed 214 showed a fault in a check. It counted a table as harmed by a dead bucket only once the store saw a request for its files.
A node holds most such requests back. A table with sealed rows whose folder is there now counts too.

## The last copy

Purge marks are as in the earlier design. Two things are new. A third snapshot drops the `DELETED` entries in the same version, so one mark covers every trace.
And only a shard that has removed rows trims a short idle log, where the earlier design gave every idle shard one more snapshot.

## Measured

`python/tests/benchmark_delete.py`, with 100 million rows of four columns in 100 daily partitions. One node, the store with the `s3` profile and the client shared three cores
of a crowded machine. Each time is one run.

| | time |
| --- | --- |
| delete one id | 1.0 s |
| delete one day | 0.3 s |
| a filter that reads every file and matches nothing | 4.6 s |
| delete one user, who is in every file | 41 s |
| commit a million rows in place of one day | 0.85 s |

A burst is 500 checkpoints of 2,000 rows each, from one client. Twelve were timed alone and twelve beside a delete that rewrote every file, in alternating groups of four.

| rounds give way | median alone | beside a delete |
| --- | --- | --- |
| as chosen | 0.91 s (0.81 to 1.08) | 0.90 s (0.74 to 1.12) |
| never | 0.94 s (0.73 to 1.21) | 0.92 s (0.73 to 1.25) |

So giving way gained nothing that this could measure. A delete computes on one thread of low priority, and this store has no narrow link. It stays for the case that was not run,
a burst that fills the link, and because the earlier design, which lacked it, made a full burst 1.23 times as long.

On two nodes and the same three cores, 200 small tables each committed a replacement at once in 2.2 to 4.9 s. Fifty deletes from one small table take turns, and took 22 s together,
so many ids belong in one filter. Four deletes at once, from tables of 150 MB each, fitted two heaps of 384 MiB.
