# N27: Spark's incremental scan left out a whole commit

The root that is described here has since been given a parent, and a pinned name the whole history: see [`.changes` missed rows](changes-missed-rows.md).

An independent model-run test of the Python client and the stock readers found it. A scan from the snapshot that had expired last gave 200 rows of 300.

**Cause.** The catalog called the oldest kept commit an `overwrite`, to stop new streams. Iceberg accepts an expired start
that is a kept snapshot's parent, and then passes over whatever is not an `append`.

**Fix.** No commit is relabelled. Where history has expired, the catalog serves in place of the oldest a root with an id of
its own and no parent, which stands for every commit up to there. That step did add rows and remove files, so it is an
overwrite. Nobody holds its id as a commit's, so a scan from any commit gives every later row or is refused. Nothing stored
changes, so old tables are right at once.

**Rejected.** True labels alone: a new plain stream would start at the oldest and miss earlier rows in silence. Only leaving
out the parent: a scan that starts *at* the relabelled commit, inclusively, would still skip it. Neither was run.

**Test.** `HistoryTest.anIncrementalScanFromAnyCommitGivesEveryLaterRowOrFails`. The script now says right. The history check's
fork test compares such roots only with each other.

**Cost.** The oldest kept commit, which is already past `history`, cannot be read by its own id. The same holds for the oldest of
the few that a pinned name lists.

## Spark's `.changes`

It gives the files that each served commit added, and so nothing for the root. On a table that Iceberg's own writer made, it too leaves out all that has expired, with no error.
Ours leaves out one commit whose files are still kept, but that one is past `history` and is not listed.

Both rejected ways were then run in Spark, on copies of the served metadata. The table had rows 0 to 7, a commit each, and row 3's was the oldest kept.

| the root is served as | `.changes` | a scan from row 3's commit, inclusively | a new stream |
| --- | --- | --- | --- |
| an overwrite with an id of its own, as it is | 4 to 7 | refused | refused |
| an overwrite with the commit's id | 3 to 7 | **4 rows of 5** | refused |
| the append that it was | 3 to 7 | right | **3 to 7, with no error** |

Each gains one expired commit and brings back a silent loss, so neither was kept. For the root to give all its rows, every manifest would have to be written again with its id at each expiry.
`test_history.py` has that as expected to fail, beside a test that the later commits have no gap.

**Making it loud** was run too. With an empty delete manifest in the root's list, `.changes` failed with "Delete files are currently not supported", while a read at the root and changes after it stayed right.
It was not kept. `.changes` means the changes of the commits that are kept, on any Iceberg table, and it would then fail on every table older than `history`, with a false reason. It also needs a new stored list at each expiry.
The library checks nothing else of a snapshot in such a scan, so no other way is left.
