# N23: A pandas Series of dicts stored 12:30 as midnight

Found by an independent model-run test of the Python client.

**Cause.** A Series exports an Arrow stream, so it went to `pyarrow.table`, which guesses one type for each key and forces every
value into it.

**Fix.** A pandas or Polars Series of objects is read as the list that it holds. `create_table` refuses one as a schema, where it
took the same guess.

**Test.** `test_a_series_of_dicts_is_stored_as_the_list_is` failed before the fix for both libraries. The script that showed the
bug passes. Such a Series now goes in at the speed of dicts, which was not measured.
