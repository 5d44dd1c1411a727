# N65: Polars fails on filters on some fields of structs

An independent model-run test of the Python client and the stock readers found it. It is not fixed, and its script still shows it.

Polars panics on a filter on a struct that holds a date or timestamp. The model test showed that a decimal in the struct does it too,
whichever field is filtered. The finder saw the same on pyarrow's Parquet, with statistics and without. Polars also looks for a
struct's added field in the statistics of older files, which only rewriting them would mend. Both are loud, and both showed on a
table that Iceberg's own writer made through Spark.

`receipt.to_polars()` avoids them. `test_known_readers.py` has both as expected to fail.
