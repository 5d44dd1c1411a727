# N65: Polars fails on filters on some fields of structs

An independent model-run test of the Python client and the stock readers found it. Both faults are loud, and both showed on a table that Iceberg's
own writer made through Spark.

**A field that was added to a struct: fixed once maintenance has run.** Polars looks for it in the statistics of older files, which are
[now written again](n32-pyiceberg-not-equal.md), within the same bounds. So are files from before a decimal was widened, which it refused.
Tests: `test_filters_on_fields_that_older_rows_lack` and `test_filters_on_columns_widened_after_a_merge`.

**Open.** Polars panics on a filter on a struct that holds a date, timestamp or decimal, whichever field is filtered. The finder saw the same on pyarrow's
Parquet, with statistics and without, so no writer can help. The script still shows that.

`receipt.to_polars()` avoids both. `test_known_readers.py` has what is left as expected to fail.
