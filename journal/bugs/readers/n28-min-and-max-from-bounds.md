# N28: Spark's `min` and `max` of a wide decimal were values that no row held

An independent model-run test of the Python client and the stock readers found it. `min` gave the type's least value for -1.50.

**Cause.** Spark answers them from manifests' bounds, which Iceberg requires only to enclose the values. Ours are the type's own
for negative wide decimals, since Polars misreads both an exact and an absent one, and take in both zeros.

**Fix.** That use is turned off for every column: each version has `write.metadata.metrics.default=counts`. The catalog adds it
to what it serves, so old tables are right through it at once, and in their files from the next commit. It also ends `min` of
0.0 being -0.0 (K10).

**Test.** `test_spark_aggregates_as_the_model_does`. The script now says right.

**Cost.** Spark reads the column for every `min` and `max`.
