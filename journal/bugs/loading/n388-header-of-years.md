# A CSV file with a header such as `country,2023` had no say in gained columns (N388)

Found by an independent model-run test of the clients. Alone it was refused. Beside another file, its amounts were rounded into that file's `double`.

**Cause.** The guess refused a header that looks like values. That error was left for the load to repeat, and the load does not make that check.

**Fix.** A line that names only known columns is a header. Any other file is shown again once the other files' columns are known. Alone it is still refused, since [a looser rule lost rows](n514-first-row-taken-for-a-header.md).

**Test.** `test_a_column_that_is_named_by_a_year_has_a_say_in_its_type` in `test_load_choices.py`, which failed first.

**Still open: such a file alone.** The refusal named only an unknown column, which is no reason on a table that gains columns. The load now also says why the file brought none (`test_alone_such_a_file_is_told_why_it_brings_no_column`, which failed first).
`country,2023` above text and numbers has the same shape as a headerless file that begins `email,17`, for a table with a column `email`. A refusal beats that guess. `test_a_header_brings_a_column_that_is_named_by_a_year` is expected to fail.
