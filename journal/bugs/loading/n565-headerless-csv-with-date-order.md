# N565: With `--date-order`, a CSV file without a header lost its first row

**Found by** an independent model-run test of the clients. A table that gains columns got that row's values as columns, and so did one made with `--like`.

**Cause.** The check for a first line that looks like values read it without the file's notation. It also missed `NA` and `007`.

**Fix.** That line is read like any other, and a mark for a missing value or a run of digits looks like a value too.

**Test.** `test_nor_is_one_whose_values_are_not_plainly_spelt` in `test_load_choices.py`, whose four cases failed first.

**Cost.** A header whose only column of numbers is called `NA` or `01` brings no column, like [one that is called `2023`](n388-header-of-years.md).
