# A CSV file with a header such as `country,2023` had no say in gained columns (N388)

Found by an independent model-run test of the clients. Alone it was refused. Beside another file, its amounts were rounded into that file's `double`.

**Cause.** The guess refused a header that looks like values. That error was left for the load to repeat, and the load does not make that check.

**Fix.** A line that names only known columns is a header. Any other file is shown again once the other files' columns are known. Alone it is still refused, since [a looser rule lost rows](n514-first-row-taken-for-a-header.md).

**Test.** `test_a_column_that_is_named_by_a_year_has_a_say_in_its_type` in `test_load_choices.py`, which failed first.

**Such a file alone.** `country,2023` above text and numbers has the same shape as a headerless file that begins `email,17`, for a table that has a column `email` among others.
But no row of values spells the name of every column, so a line that does is now a header. Columns such as `2023` need not be named, or the next year's file would be refused.
`test_a_header_that_names_every_column_brings_one_that_is_named_by_a_year` failed first.

A line that names only some columns is still refused, since a refusal beats that guess. The load says why (`test_alone_such_a_file_is_told_why_it_brings_no_column`, whose table now has a column that the file lacks).
