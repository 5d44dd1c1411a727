# A load of several files gained a `double`, and rounded ids (N132)

Found by an independent model-run test of the command line. One Parquet file had the column as `int64` and another as `float64`, and two ids became one.

**Cause.** Declared types were joined without a look at their values.

**Fix.** The values of a new column are measured, whatever the file declares, so these files gain a decimal. A later id for a `double` is refused.
[One guess](../../decisions/loading/one-guess-of-types.md) has the design and its cost.

**Test.** `test_gained_types.py`: "declared ids" and "spelt ids". Each fails on 0.3.0.
