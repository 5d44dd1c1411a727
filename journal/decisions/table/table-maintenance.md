Superseded in part by [history by time](history-by-time.md), for when snapshots expire.

# Maintaining 30,000 tables on a request budget

*When are files compacted?*

## The problem

A table that commits every ten minutes gains 144 files and 144 manifests a day. Appends alone cost $3.60 an hour in PUTs
for 30,000 such tables, out of $7. Maintenance has to keep commits, metadata and scans flat over 10,000 commits for a
small part of that, and rewrite each row only a logarithmic number of times.

## When

A round writes a data file, a manifest, a list and a metadata file, and reads two objects for each commit since the
last. At one round in 13 commits that is, by arithmetic, $0.28 an hour in PUTs and $0.15 in GETs. The period is 10 to
16 by a hash of the table's id, so tables made together do not fall due together.

## Which files

The first two were rejected on paper.

| Policy | Why not |
| --- | --- |
| Join all small files each round | Each row is rewritten once a round until its file is large: linear, not logarithmic |
| Fixed tiers that merge when a tier has F files | The file count is the digit sum of the commit count in base F. It about doubles between 200 commits and 10,000, and uneven commits fit tiers badly |
| **Join the smallest files while the largest has no more rows than the rest together** | Kept |

Under the last rule a file at least doubles whenever it is rewritten, and each file left over is larger than all the
smaller ones together. It has no tier boundaries, and one round does the work of all tiers in one output file. It
counts rows because tiny files' bytes are mostly footer.

Measured with 100 rows every ten simulated minutes, each figure the mean over 64 commits:

| | After 200 | After 10,000 | Ratio |
| --- | --- | --- | --- |
| Commit | 198 µs | 145 µs | 0.7 |
| Metadata file | 6,469 B | 6,564 B | 1.0 |
| Manifest list | 2,553 B | 2,577 B | 1.0 |
| Small files | 7.1 | 12.4 | 1.75 |
| Rewrites of the average row | 2.8 | 4.8 | |

The file count is the tight one, and it does grow, logarithmically, until files reach 16 MiB or 2 million rows.

The first comparison of stock scans gave 1,053 ms against 708 ms for the same rows written once: 1.49, alarming for
seven files against one. It was the JIT, since the maintained table was scanned first. Scanning both twice gave 658 ms
against 756 ms the second time, and 0.78 s against 0.77 s in another run: no difference beyond the noise.

## Which manifests

A round must find the small files without reading the whole table's manifests. They are all in the fresh manifests and
in one working manifest, which each round rewrites. When that passes 4 MiB, large files and then the oldest move to a
settled manifest that no round reads again. The price is that a partition which settles and later gets rows starts a
second series of small files, and that the manifest list gains an entry for about every 5,000 files.

New files inherit their file sequence number from the manifest list, and the snapshot's id follows from the version that
the round read ([why](../testing/spec-review.md#compactions-deleted-entries)). So the manifests are written in the slow part of the
round, and its commit only swaps list entries: it delays an append no more than another append would.

## What the tests found

Files of tables partitioned by a binary column were never compacted. Iceberg's partition tuples hold `byte[]` and compare
them by identity, so each file was alone in its group. The test that runs every transform over edge values counts files
after a round, and caught it.
