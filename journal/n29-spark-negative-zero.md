# N29: Spark missed rows that hold -0.0

An independent model-run test of tables and types found it. `delta = 0` gave 0 rows of 100.

**Cause.** Iceberg's Java library prunes a row group by its dictionary, with -0.0 below 0.0. Spark compares otherwise.

**Fix.** Chunks of `float`, `double` and `uuid` leave out their page counts, by which a reader learns that the dictionary holds
every value. The dictionary stays, so files are no larger.

**Test.** `test_spark_filters_as_the_model_does`. The script now says right.

**Still open.** The counts are in each file's footer, so older files keep the fault until compaction rewrites them, and large ones
for good. Rewriting every older file that has such a column was not attempted.

**Cost.** No pruning by dictionary for these types.
