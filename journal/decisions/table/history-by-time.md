# Keeping hours of snapshots without paying for them at each commit

*How are hours of snapshots kept cheaply?*

## The problem

A table kept 20 snapshots, which is 30 s of a busy one. Spark's streaming read saves a snapshot's id as its place, so a query
that fell behind failed for good. Worse, a new query starts at the oldest snapshot and reads only what that one added: it got
1,900 of 3,000 rows and no error.

The aim was that a consumer who is away for six hours resumes. Iceberg lists every snapshot in the metadata file, and writes
that file whole at each commit. A snapshot is about 700 bytes there.

## Options

| option | a commit of a table that commits each second | outcome |
| --- | --- | --- |
| Keep seven hours in the file | 19 MB parsed, written and uploaded, by arithmetic | A job that checkpoints 2,000 tables every 8 s would upload 200 MB of metadata a burst after 20 minutes |
| The same, with a cap of a few hundred | 200 kB | Misses the aim for any table that commits more than once a minute |
| Thin old snapshots out | small | Any snapshot that a consumer has seen may be its place, and we cannot know which |
| Keep every sixteenth old metadata file, linked from the next | 8 kB, and no more PUTs | 1,700 reads in a row to serve or to expire |
| **Move old snapshots to segments, and let the catalog put them back** | 8 kB | Built |

Only consumers need the history, and they come through the catalog, whose answer holds the metadata itself. Java's and
PyIceberg's clients use that answer and not the file. A receipt needs one snapshot, so it keeps the small file.

A round of maintenance does the moving and the expiry, off the path of any checkpoint, for one more PUT a round. Segments join
when the result is at least half as large again, so the file lists few. They stop at 2,048 snapshots, and at an eighth of the
history in time. Without that second limit a quiet table's one segment would grow for ever and never expire.

`LakeBenchmark busy`, a commit a second, thread CPU on a busy shared machine:

| hour | commit | metadata file | the catalog's answer | the table's objects |
| --- | --- | --- | --- | --- |
| 2 | 167 µs | 7.7 kB | 3.1 MB | 23,771 |
| 7 | 144 µs | 8.6 kB | 10.8 MB | 83,185 |
| 9 | 105 µs | 8.8 kB | 11.1 MB | 85,820 |

The benchmark's keys are short, and real ones add about a quarter. The price is paid by whoever loads such a table by its plain
name, and in storage: files that compaction has replaced now stay for seven hours and not one. The cap of 30,000 snapshots
bounds both. A consumer that it cuts off fails, and misses nothing in silence.

`every-burst --deployed` checkpoints 2,000 tables every 8 s, 150 times. In one run, with nodes, store and load all on one 8-core
VM, the median burst's p99 was 3.3 s in the first 20, 3.0 s in the next 20 and 2.7 s in the last 20. The harness limited those
waits, so they show only that nothing grows with the history, and the early ones include a cold JVM.

The catalog at first built each answer whole: 30 ms and, by arithmetic, 50 MB for every load, so a few hundred readers of one busy table
could have filled a heap. It now keeps each segment as finished JSON, which all readers share, and sends it as they take it.

## A new stream, once something has expired

No length of history mends this, since the table will one day be older. Spark would get every row if the oldest snapshot had
added them all, but that means writing every manifest again at each expiry, which costs as much as the table is large.

Spark refuses to stream an `overwrite`. Any change of files may truthfully be called one, so the catalog gives that operation
to the oldest snapshot when its parent is gone. The plain query now stops with an error, and the catalog's page has the recipe
that gets every row. One more snapshot is kept than the time needs, because Spark checks the operation of the one that it
resumes from too.

## Room for reading since a receipt, retention and deletes

None needs anything to be stored today. A snapshot in a segment keeps `tidewater.total-generations`, so the rows between two
receipts can be found for as long as the history lasts. Beyond that, compaction must record which commit each run of rows came
from, and can begin to when the feature does: every older row is before any position that the feature gives out. Retention and
deletes are rounds of maintenance that remove files, which `published` and its `obsolete` already carry. Their settings are new
fields and records, which a new [level](../log/upgrading.md) lets roll.
