# N431: Spark's and Flink SQL's text `00501` went into a `long` as 501

It was a lead from an independent model-run test of the connectors. The same text in Parquet or Arrow is refused.

**Cause.** The rule for text that an input declares was in the formats module, which the connectors do not use.

**Fix.** It is now one of the value rules, and `TypedRows` applies it. A job that relied on the old way must cast the column.

**Test.** A case of `test_spark.py::test_what_does_not_fit_stores_nothing` failed before.
