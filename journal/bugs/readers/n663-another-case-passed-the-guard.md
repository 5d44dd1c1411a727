# N663: Two kinds of time travel passed the guard for PyIceberg

**Found by** an independent model-run test of N147's fix.

**How it showed.** With `case_sensitive=False`, a filter found a new column `C` in place of a dropped `c`, and gave wrong rows. And a batch reader gives no batch, and no error, if the wrong filter passes no row.

**Cause.** The guard compared names exactly. And it fails a scan only where that opens a file or builds a table.

**Fix, in part.** It ignores case.

**Test.** `test_pyiceberg_cannot_travel_to_where_a_name_in_another_case_meant_another_column` failed first.

**Left.** The batch reader, like `count()`, never looks at the snapshot's schema when it finds no row, so the catalog has nothing to refuse it by.
