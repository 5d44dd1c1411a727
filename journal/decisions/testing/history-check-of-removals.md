# The history check, on deletes, replacements, retention and changed columns

An independent model-run test. The tester wrote none of those features, and took their promises from the manual. The design follows
[an earlier one that was never released](history-check-with-deletes.md): tables of their own, so that no older check needs an exception. This one records each row's id, and needs no NumPy.

| promise | check |
| --- | --- |
| a delete or a replacement takes the earlier rows that match | `DeletesRemoveEarlierRows` |
| it takes no others, a receipt keeps its rows, and a retention takes only old rows while it is on | `OnlyAskedRowsAreRemoved` |
| a row that has gone stays gone, though its batch is sent again; rewrites double nothing | `RemovedRowsStayRemoved`, `KeptRowsAppearOnce` |
| deletes, dry runs, counts and a table's figures are exact | `RemovalsAreCounted` |
| no read sees both sides of a replacement, or neither | `ReplacesAreAtomic` |
| positions stay good, and a follower is told of a replacement | `SinceTellsOfReplacements` |
| a value stays with its field, and only a reused name stops a writer | `ValuesKeepTheirColumns`, `OnlyReusedNamesStopWriters`, `ColumnChangesAreExact` |
| offsets count removed rows | `StreamsAreListedExactly` |
| overdue rows expire on an idle table; with `--erasure`, removed rows leave the data files | `EverythingFinishes` |

A second column of times is always long past, and the two swap names, so a retention that went by name would empty the table. The duration is 32 s, so that a clock which is 30 s ahead would show.

## What it found

| finding | outcome |
| --- | --- |
| After a drop, `alter_table` moved up field ids that were unused already, so an author could not recognise its own schema | Fixed. It failed four runs |
| An HTTP handle was stopped for a column that was added after it was opened | The manual now says that it knows such columns, and the check allows it |
| On three full cores, replacements in tables of about a thousand rows took 5 to 76 s, and deletes up to 178 s, through faults | Reported. The check sets them no limit but the end of the run |

No run lost, doubled or brought back a row, or put a value in another column. There were eleven whole runs, of 100 to 670 s. One had a flood of 2.9 million rows, ballast and `--erasure`.
The five that followed the fix passed. The checks are shown to catch falsified records, but no broken build was run against them.

## Not judged

The Python and Java clients' and the command line's calls for these features, Spark and Polars, replacements with no rows, deletes of more than one round, gained columns,
a namespace's retention or limit, restoring one table, the time in `gone_by`, and removed rows in packs and logs. PyIceberg reads only versions whose files are up to date.
