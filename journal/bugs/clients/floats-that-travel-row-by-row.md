# A 32-bit float's digits in a decimal depended on the columns beside it

**Found by** an independent model-run test of the clients. An Arrow-backed `float32` of 1.1 became `1.1` in a `decimal(38,30)`,
but `1.10000002384185791015625` if the pandas frame also had a column of mixed objects.

**Cause.** Such a frame travels row by row, and Python's `float` is a double. Only NumPy's `float32` kept its width. Categories,
nested floats, a Polars frame with an `Object` column and an Arrow table with a list view had the same fault.

**Fix.** When columns become rows, 32-bit floats that are bound for a column with a decimal are marked, and sent as floats.

**Test.** `test_a_float_has_the_same_digits_in_a_decimal_whatever_is_beside_it` in `test_unusual_values.py` failed before the fix,
in all four cases.

**Cost.** One more pass over such a column.
