# N565: With `--date-order`, a CSV file without a header lost its first row

**Found by** an independent model-run test of the clients. A table that gains columns got that row's values as columns, and so did one made with `--like`.

**Cause.** The check for a first line that looks like values read it without the file's notation. It also missed `NA` and `007`.

**Fix.** That line is read like any other. Taking `NA` and `007` for values too [refused good headers, and was narrowed](n674-n675-months-and-first-rows.md).

**Test.** `test_nor_is_one_whose_values_are_not_plainly_spelt` in `test_load_choices.py`, whose four cases failed first.
