# PyIceberg's `in` missed a file in which a float column was all zeros

**Found by** following up an independent model-run test's lead, that `x in (-2.25, -0.0)` misses rows. Each case was run on a Tidewater table, on a copy that Iceberg's
own writer made through Spark, and on a plain pyarrow table.

**How it showed.** There were two faults. `x in (0.0, 1.5)` gave none of the rows of a file that held only 0.0, and Iceberg's own table gave them.
And a set with one zero never matched the other zero, on all three.

**Cause.** Parquet has a writer put zeros between the bounds -0.0 and 0.0. Those are equal to pyarrow, so it takes the column for the constant -0.0, and tests that against the set by its bits.

**Fix.** A chunk of only zeros has no bounds in the file. The manifest keeps them. Files of earlier releases with such a column are [written again](../readers/n29-spark-negative-zero.md) anyway.

**Test.** Both cases of `test_pyiceberg_finds_a_file_of_zeros_in_a_set` failed before the fix.

**Left.** The second fault is in pyarrow's test of each row, and joins [K10](../readers/k10-stock-readers-wrong-rows.md), with a test that is expected to fail. Storing -0.0 as 0.0 would change a value, and a set that
has -0.0 would still miss it. `x = -2.25 or x = 0` gave the right rows in every case.

**Cost.** Such a row group is not pruned inside its file.
