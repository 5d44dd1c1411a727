This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line.

# Removing rows

**Problem.** Nothing could be removed. At the main load storage overtakes the request bill in about ten weeks, and the only way to erase
a customer was to copy the table and drop it, which lost the streams' cursors: a job replayed, and wrote the customer back.

## Which rows a delete may take

"Acknowledged before it began, and no later ones" matters when undoing a bad deploy: the mended job is already writing rows that match.

| option | why not |
| --- | --- |
| Checkpoint, then delete from the receipt's version | The version may hold later rows. On a table with a minute of backlog, that is a minute of good rows |
| Iceberg's sequence number as the line, which each row keeps anyway | One version adds merges from both sides, and from several tablets. Making the publisher stop at the line would hold up every checkpoint behind the slowest tablet, for a delete that may have been abandoned |
| A generation for each row, in every file's footer | Exact for any ticket, but every pass would pay for it, and blocks of small generations could no longer be joined |
| Iceberg's equality deletes | Not every tested reader applies them, and the bytes would stay |
| **A cut, and a tag** | chosen |

A cut is a seal with one stored bit: no merge goes past that generation. A merged file's name has its tablet and last generation, and
rewritten files keep those beside the sequence numbers in their lineage. A pass pays about six characters of key. The bit must be in
the log: a new owner would otherwise merge both sides into one file. A pass that is already running cannot straddle a cut, since it
took only generations that had rows before the cut was applied.

Unmerged rows are not filtered where they lie. The delete checkpoints them, so packs, the log and scans need no change.

## One mechanism

Delete, expiry and compaction are all rounds of maintenance, of at most 64 MiB or one file, and a table has one round at a time. So no
two rewrites conflict. The difficulty was knowing when a delete is done while compaction moves rows between files.

- Pausing compaction is simplest, but large files stay in the working manifest until it has 10,000, so a long delete would leave a
  busy table with a manifest for each commit.
- Instead every round is given the delete, and applies it to whatever it rewrites. Only the manifests of the first round can then hold
  its rows. Progress is those manifests, and for the open ones their unread files: bounded by the manifest list and one round.
- It is not stored. A stored delete would go on after Ctrl-C, which is the wrong default for a mistyped filter, and would put the
  customer's name in the log. A takeover costs a second read of the files that are done. Only the count is stored, in a table property.

## The last copy

Three things kept deleted rows for ever on a table that nobody writes to. All three were found by reading. An acceptance test now
searches every object and cached file for the erased text, and a mutation puts the third back.

| what | now |
| --- | --- |
| Snapshots expire only in a round, by the table's own last commit time, and one extra is kept | A removal leaves a mark, and the pointer says when it is due. Segments of history never span a mark, so followers keep their 7 hours |
| `DELETED` manifest entries quote the old file's bounds and partition | They get a manifest of their own, which the next round drops. Leaving them out would make changelog scans wrong |
| An idle shard never trimmed a log of under 32 objects | Each idle pack interval counts as an object: one more snapshot for a shard that falls idle |

Cutting the history at once would free the bytes in 70 minutes, not 9 hours, but every follower would have to start again after each
delete, and after each expiry.

## Retention

A table's rule is in its home's log, by field id. A namespace has no shard. Sending its rule to every shard could be abandoned half
way, and keeping it in one shard would have the others make that shard write for ever. So all namespaces' rules are one numbered
object, which each shard looks for every 20 s. Both kinds change only from the version that was read, since a late copy of "keep one
day" after "keep a year" would lose rows.

Compaction joins files only within a sixteenth of the period, and a file is rewritten for expiry only when it holds rows two sixteenths
overdue. In 60 simulated days with a 32-day period, expiry read no data file. A backfilled file that spans the whole period is
rewritten eight times; with a fixed slack of a day it would be hundreds. The price is that rows outstay the period by up to a sixth.

Expiry is the one place where a clock can remove a row. A store that checks signatures' dates, as S3 does within 15 minutes, bounds that.

## A burst beside a large delete

The aim was no slowdown, and it is missed. One node of 4 cores took a third of the main load, as deployed, with 667 checkpoints at 45 s.
Both sides first loaded a table of 12 million rows. On one side, deletes of a thousandth of them then ran back to back, each rewriting
every file in 12 to 17 s. Three virtual machines of 8 cores ran two pairs each, in both orders.

| checkpoint p99, ms | | | | | | | median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| without | 1,110 | 1,206 | 1,477 | 1,294 | 1,403 | 1,244 | 1,269 |
| with | 1,506 | 1,603 | 1,527 | 1,614 | 1,599 | 1,265 | 1,563 |

One pair on a quiet machine, with 16 million rows, gave 1,462 and 1,615; a second run with deletes gave 1,462.

The cause was not profiled. The stand-in for S3, the load and the deleting command shared four cores, and the stand-in answered late in
four of the six bursts with a delete and one of the six without, so part of the gap is the harness's. On the node a round decodes and
encodes below passes' priority, but its 64 MiB in and out go through the store's own threads. Next to try: hold a round's reads and
uploads while the pool is in a burst, as packs do.
