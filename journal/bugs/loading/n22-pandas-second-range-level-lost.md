# N22: a pandas range that was not the first level of its index loaded as nulls

**Found by.** An independent model-run test of the command line.

**How it showed.** `id` was null in every row, with exit 0, and `--like` left the column out.

**Cause.** `PandasIndex` read only the first entry of `index_columns`, and dropped a range that shared its name with a
column.

**Fix.** Every named range becomes a column. One with a column's name is compared with that column, and refused if they
differ. If such a range does not fit the row count it is stale, and the column stands.

**Test.** `test_every_level_that_pandas_keeps_as_a_range` and
`test_a_range_with_the_name_of_a_column_must_have_its_values` in `proof/acceptance/test_load_choices.py`. They fail on
the released build. The script that showed it now finds nothing wrong.

**Cost and limits.** A file whose index and column share a name but not their values no longer loads.
