This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line.

# The history check, with deletes and dropped columns

It follows [the first history check](history-check.md).

## The seventh checker: rows and columns that go

Deletes, retention, renames and drops were new, and broke the check's first choice: that rows are only ever added. This checker
drew their promises from the manual and gave them five tables of their own, so every older check stays as strict as it was.

| promise | check |
| --- | --- |
| a delete or a retention takes only what it names; an earlier receipt keeps its rows | `OnlyNamedRowsGo`, `KeptRowsAreAsSent` |
| a row that has gone never comes back, even if its batch is sent again | `DeletedRowsStayDeleted` |
| it leaves the bucket | `ErasedRowsLeaveTheBucket`, for Parquet files only |
| a delete gives its count, and a dry run removes nothing | `DeletesCountTheirRows` |
| the rows since a receipt survive the rewrites | `NewRowsLeaveOutTheRemoved` |
| a value stays in its column; old writers carry on until a dropped name is reused | `ValuesKeepTheirColumns`, `OnlyReusedNamesStopWriters`, `ColumnChangesAreExact` |
| expired rows go in time, and deletes finish | `WaitsEndWithTheFault`, with the same 10 s |

A batch's number is the time at which it was made, and its rows fall into four parts of different ages. So a filter or a
retention names whole parts, and the judge can give each part a time from which it may be gone and one by which it must be.
A value holds its column's id, so a read shows whose values are under each name. HTTP, the Python client and the command line,
which is the Java client, delete, change columns and read. PyIceberg and Polars read receipts from the store.

### What it found

**No run lost, doubled or changed a row, brought one back, or put a value in another column.**

| finding | what was done |
| --- | --- |
| A delete queued behind every table of its shard that wanted compaction. Under bursts one took 147 s, 51 s of it after the last fault | Deletes and expiries get every other round (`MaintenanceTurnsTest`). On separate machines under the same faults, 219 deletes finished where 109 had, though the settings differed too. With the first run's settings and another seed, 183 did. It is no cure: on the one full machine a delete still took 119 s, through a string of faults |
| A scan that broke, and whose version expired before it carried on, raised `no_such_table` for a table that existed | Both clients raise the break. The node still answers `no_such_table`, since clients repeat a request that gets `unavailable` |
| `scan --receipt` refused a receipt that 0.1 had saved, for having no position | Only `--since` asks for one |
| With the default `sweep-interval`, a period of 12 s was overstayed by a sixth and up to 26 s more, under load | The manual adds the sweep, and the check now counts from there |
| Once, a look-up during a hand-over gave the last published version, without a merge that had been put off | **Not fixed.** It contradicts no receipt or earlier look-up. The manual now says so, and `LookUpsShowEveryMerge` still fails on it |

**The 10 s limit on waits still fails under floods.** On separate machines appends wait up to 17 s after every node is killed, and up to about 12 s after the
store's process is. The nodes serve their shards 4 to 7 s after they start, and then their four cores stay full for over 15 s. In a profile of
those 15 s, 41% is the compiler. Another 14% is two loops over the ballast's long strings, in `StrictReader.readArray` and `Utf8.checkEncodable`.
Without ballast the longest wait of an append was 10.7 s. Deletes and expiries pass the limit at other times too, probably because each of their
rounds lets a burst go first.

The check was wrong four times:

- `HistoryIsWhole` did not know the snapshot without rows that a change of columns now adds.
- **On one machine a restart counted as a fault for up to 25 s too long,** which excused waits. The probe worked through the load's dead
  connections. It now makes its own, so earlier waits on one machine may be understated.
- Its first deletes by the command line, and its first additions after a drop, misread the answers.
- A probe connected to itself, on a machine whose outgoing ports start at 16,384. That run never began.

### Runs

All but the short one have TLS and the `s3` profile. Those with floods have several buckets, and a bench of 1.2 million rows beside them, which passed its full check every time: 0.1's, or
the new one where marked. Separate machines are as before, and are now also cut off from each other by routes: a node from its peers, from one peer, from
the store, and from everything. The waits are the longest with no fault on, in seconds. "Waits" means that only `WaitsEndWithTheFault` failed.
A is `9b6b86a3` with the three fixes above.

| run | commit | faults | rows | deletes | renames and drops | append, checkpoint, delete, expiry | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one machine, 3 floods, the old check | `719009c7` | 11 | 7,622,363 | | | 4.6, 9.5 | **failed**: the snapshot without rows |
| upgrade, 2 floods, the old check | `719009c7` | 7 | 5,135,378 | | | 3.6, 6.2 | **failed**: the same |
| separate, 3 floods, ballast | `719009c7` | 9 | 9,994,570 | few | | 8.7, 12.6, 1.7, 16.2 | **failed**: waits, and the check's misreadings, as did two short trials |
| one machine, 3 floods | `719009c7` | 11 | 7,465,009 | 33 | 94 | 6.3, 6.3, 51.3, 44.9 | **failed**: waits, `no_such_table` |
| upgrade, 2 floods | `719009c7` | 12 | 5,086,857 | 23 | 38 | 11.9, 11.9, 6.3, 15.0 | **failed**: waits, the old receipt, and a new command sent to old nodes |
| one machine, 45 s, no flood | `8ebf99ee` | 5 | 13,589 | 16 | 18 | 1.2, 4.4, 0.9, 0.9 | passed |
| one machine, no flood | `8ebf99ee` | 8 | 31,931 | 39 | 30 | 1.0, 3.8, 3.3, 3.7 | passed; removed rows left the files, and the buckets emptied |
| separate, 3 floods, ballast | `8ebf99ee` | 11 | 12,549,582 | 109 | 239 | 15.5, 17.4, 21.1, 17.6 | **waits** |
| the same, default settings | A | 11 | 12,256,421 | 219 | 251 | 17.4, 17.4, 14.5, 25.7 | **waits** |
| upgrade, 2 floods | A | 11 | 5,039,279 | 19 | 33 | 13.0, 13.0, 9.4, 26.7 | **waits** |
| separate, 3 floods, default settings, the new bench | `7c058c70` | 11 | 12,838,877 | 241 | 265 | 10.7, 12.8, 16.0, 17.4 | **waits** |
| one machine, 2 floods | `7c058c70` | 14 | 8,028,201 | 64 | 123 | 11.5, 14.8, 15.7, 15.7 | **waits** |
| upgrade, 2 floods | `7c058c70` | 12 | 5,941,842 | 17 | 43 | 11.3, 12.4, 14.9, 19.5 | **waits** |
| separate, 3 floods, ballast | `51a993dc` | 11 | 12,604,929 | 183 | 260 | 12.7, 14.1, 15.7, 10.2 | **waits** |
| upgrade, a flood | `51a993dc` | 12 | 3,237,101 | 20 | 35 | 7.4, 7.4, 5.6, 15.9 | **waits**, of two expiries |
| one machine, 3 floods, longer pauses after a cut | `51a993dc` | 12 | 7,547,707 | 26 | 55 | 10.7, 10.9, 14.4, 16.8 | **waits** |
| one machine, 2 floods, those pauses, no start-up cache | `7d8ab925` | 9 | 4,429,099 | 42 | 81 | 5.0, 6.5, 10.4, 11.6 | **waits**, of a delete and an expiry |

`7d8ab925` no longer holds a round's uploads during a burst. It has only that run, in which no fault killed every node.

On two cores the short run of `scripts/test` passed four times in 89 to 102 s. Without the new tables it took 78 to 87 s, beside it.

### Release 0.1's programs

Its own tests ran with its command line, its Python client and its client jar, against new nodes. On `7c058c70`, 351 passed: the tutorial, the
examples, Spark, the commands, TLS and every stock reader. Four could not start, since they read a metric that the changelog says is gone. Those that
need MinIO or outside data were left out, as were those that break a store. 35 of them were repeated on `51a993dc`, and passed.

By hand, on `7c058c70`: 0.1 wrote a table, saved a receipt and a ticket, and was killed 172,217 rows into a file. After the upgrade the receipt gave its rows, both
command lines finished the ticket, and the new one resumed the file. A read since a position, a delete and a rename then gave exact counts.

### Does it notice?

| patch | 60 s, two runs at once | 110 s, alone, with longer pauses after a cut |
| --- | --- | --- |
| `R14-expire-too-soon` | `OnlyNamedRowsGo` | |
| `R13-delete-later-rows` | **nothing** | `OnlyNamedRowsGo`, `DeletesCountTheirRows` |
| `R13-merge-past-a-cut` | **nothing** | `DeletedRowsStayDeleted`, `DeletesCountTheirRows` |
| `R13-compact-without-the-delete` | **nothing** | not tried |

`R13-delete-later-rows` matters only once compaction has joined rows from both sides of a cut, which a pause of 4 s seldom allowed.
**The check keeps that pause, so expect these patches to escape it.** The longer pause was 0, 3 or 25 checkpoints after the cut, in `_delete_step_by_step`. It came too late to
be kept, and passed three short runs in 92 to 94 s. Add it next.

The check still leaves out nested and automatic columns, a rename of a retention's column, removed rows in packs and logs, deletes of
more than one round, Spark, wrong clocks with retention, and power loss.
