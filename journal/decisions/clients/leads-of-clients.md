# Leads about the clients, the command line, values and readers

*And each about clients, values and readers?*

Independent model-run tests suspected these from the code, or saw them once. *Read* means that a lead was settled from the code, and *run* that it was tried on real processes.

| lead | how it was settled |
| --- | --- |
| A Python reader that had raised ends cleanly | [Fixed](../../bugs/clients/reader-ends-cleanly-after-an-error.md) |
| Polars and DuckDB, when a scan fails midway | Both raise: `test_other_libraries_pass_a_failure_on` |
| N72 through the real clients, and N74 in Java | [N72](../../bugs/clients/n72-resumed-scan-goes-back.md) was in the node, and was not tried through them. [N74](../../bugs/clients/n74-scan-moves-to-a-new-table.md) showed in Java, and is fixed |
| Clients take another cluster's routes | [Fixed](../../bugs/control/n2-copy-joins-the-original.md), but for a copy at the original's addresses |
| A null in a required nested field passes `withOnRejected` by | Fixed with [N70](../../bugs/clients/n70-uuid-lengths.md): `aNullInARequiredElementIsRejectedWithItsRow` |
| A Python callback's `append` at the exit raises | It also left its rows unchecked. [Fixed](../../bugs/clients/callback-appends-at-the-exit.md) |
| Python's `close()` does not wait for callbacks' appends | Real. [Fixed](../../bugs/clients/close-drops-callbacks-appends.md) |
| NaN in a Series or a set inside a frame's cell | Real. [Fixed](../../bugs/clients/nan-inside-a-frames-cell.md) |
| A Spark stream runs across a drop and re-creation of its table | Run, and sound. A running stream fails on the new UUID, and a resumed one on its missing snapshot. One that resumes while the new table is empty goes back to the start, and gets each of that table's rows once. `test_history.py` has all three |
| Over 1,024 streams on one Python connection | Run, and sound: 1,300 streams, a tenth of them with batches of 300 kB, stored each row once under the right cursor |
| Dictionaries that decode to over 2 GiB | Real. [Fixed](../../bugs/loading/rare-arrow-layouts.md) |
| Run-end-encoded nanoseconds raise pyarrow's error | Real, and extension types hid nanoseconds. [Both fixed](../../bugs/loading/rare-arrow-layouts.md) |
| DuckDB's largest `UHUGEINT` is stored as -1 | Run. DuckDB exports it to Arrow as the decimal -1, with no Tidewater involved, so nothing is left to tell it by. Its largest `HUGEINT` is refused |
| NaN stays NaN in pandas' lists and `ArrowDtype` columns | [Fixed](../../bugs/clients/nan-inside-a-frames-cell.md) for lists. An `ArrowDtype` column holds NaN and null apart, and both are stored as they are |
| A generator's value of the job's own class is read late | Real. [Fixed](../../bugs/clients/generators-read-late.md) |
| Two Java hooks race past the last check | Real. [Fixed](../../bugs/clients/hooks-race-past-the-check.md) |
| The followers' examples can leave an empty position | Fixed: `test_a_position_is_never_written_in_place` |
| Half a surrogate pair in a cursor fails the writer | [Fixed](../../bugs/clients/k6-writers-left-open.md) |
| The check that a scan's node lives stops for good | [Fixed](../../bugs/clients/n60-cancelled-scans-retry.md). A scan whose node lives has no timeout, on purpose |
| An interrupt can leak a Java download | Real: a result that came just before the cancellation was dropped. `Waiter` now gives it, and `WaiterTest` failed before that |
| The Java client under interrupts | Run, and sound: 273 interrupted waits left 12,000 rows stored once. Of 75 scans, 38 were whole and the others raised |
| The Java client at the JVM's end | [K6](../../bugs/clients/k6-writers-left-open.md) and its sequels |
| The Java client with TLS faults | Not tried, beyond wrong certificates and names |
| Python's frames over 32 MiB, pools and pickles | [N64](../../bugs/clients/n64-frames-of-booleans.md) and [N67](../../bugs/clients/n67-process-pool-executor.md). Run: a pickled scan or receipt reads every row, and a stream refuses to be pickled |
| A tie between separators, a load that 0.1.0 began, and copies that pile up | [Fixed](../../bugs/loading/loading-leads.md) |
| "To resume" can name a deleted stream | Fixed with [N17](../../bugs/loading/n17-load-ends-without-resume-line.md). Read: the note changes before the stream is deleted, and a signal stops the load there |
| Other commands share N33, and "Broken pipe" is matched in English | [Fixed](../../bugs/loading/n33-closed-pipe-exits-0.md) |
| `_spark_metadata` is not known | [Fixed](../../bugs/loading/n20-lake-table-files-loaded.md) |
| A Parquet file is cut short while it is mapped | It is no longer mapped, and [each block is checked](../../bugs/loading/n15-file-changed-during-load.md) |
| Files past a merge's budget of statistics show N31 | Run, and sound: Polars gave the right rows from 900 files, 413 of them without statistics |
| One merge passes the footer's limit | [Fixed](../../bugs/lake/n12-unreadable-footer.md) |
| Spark with small splits, on files of many row groups | Run, and sound |
| A column `at_day` is refused beside `day(at)` | Read. That is on purpose: Iceberg's partition field has the name |
| Spark gives extra rows for ORs of `<` and `>` | Real in the last release, and on Iceberg's own tables. [Already fixed](../../bugs/readers/null-partition-is-unequal.md), and now tested |
| PyIceberg's `in (-2.25, -0.0)` misses rows | [Two faults](../../bugs/loading/file-of-zeros.md). One was ours to avoid, and is fixed. The other is pyarrow's, and is open |
| A handler's `TimeoutError` in a scan, a pickle's `files`, and tables that Python's `apply_default_retention` skips | Real. [Fixed](../../bugs/clients/n441-n443-small-python-faults.md) |
| An Arrow table loses a range index that the table would gain | [N228](../../bugs/clients/n228-range-index-is-not-gained.md) and [N325](../../bugs/clients/n325-noted-index-after-a-change.md) |
| A transaction sets frames aside after a `None` or `[]` | Run, and sound by now: only that item is set aside |
| A post of `{"tags":{}}`, or of pandas' default JSON | Run, and sound by now. The first is refused. The second gives its rows, or a refusal that names the cause |
| A JSON post ignores `charset=ISO-8859-1` | Run. Latin-1 text is refused as invalid UTF-8, and UTF-8 under that label is stored rightly |
| A small frame of sparse times, or of lists of fixed-size bytes | Run, and sound by now |
| A live scan's `to_duckdb()` fails on a column named `__filename` or `__fragment_index` | Run, and real. pyarrow reserves those names, and its error says so. No answer is wrong, and it was left |
| A handler raises in `_send_held` just after a gain | Read. The count of changes rises first, so the transaction ends |
| `_parquet._fit` ignores offsets | [Fixed](../../bugs/clients/unequal-chunks-shift-lists.md) |
| Files as people save them | Run on 121 forms of a CSV and a JSON file. None was misread. Each gave its own values, or a refusal that named the cause |
