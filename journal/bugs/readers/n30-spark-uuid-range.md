# N30: Spark missed rows in a range of uuids

An independent model-run test of tables and types found it. A range gave 1,000 rows of 2,000.

**Cause.** Iceberg's Java library prunes a row group by its dictionary, with UUIDs as signed numbers. Spark compares otherwise.

**Fix.** Chunks of `float`, `double` and `uuid` leave out their page counts, by which a reader learns that the dictionary holds
every value. The dictionary stays, so files are no larger.

**Test.** `test_spark_filters_as_the_model_does`. The script now says right.

**Older files** are written again by maintenance, as for [N29](n29-spark-negative-zero.md), which has the tests and the cost of that.

**Cost.** No pruning by dictionary for these types.
