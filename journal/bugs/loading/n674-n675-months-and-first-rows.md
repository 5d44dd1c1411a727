# N674, N675, N893: A header of months was refused, and more first rows were lost

**Found by** an independent model-run test of [N565's fix](n565-headerless-csv-with-date-order.md).

**How it showed.** That fix refused `product,01,02,03`, which 0.3.0 loads (N674). It still took `alice,00501` for a header above `bob,00502`, since that column is text (N675).

**Cause.** Digits and `NA` are as good names as values, so their spelling alone cannot decide.

**Fix.** They refuse a line only with a second sign: it names none of the table's columns. A word above a column of numbers or dates still shows a header. Without that exception, a test's `n,2023` was refused.

**Tests.** `test_but_months_may_name_columns` and `test_nor_is_one_above_text_that_names_no_column` in `test_load_choices.py`, which failed first.

**Cost.** A file that shares no column with its table brings none if one of its names is like that. Add one of them first.

## `table create --like`

It has no table to go by, and took `ann,007` for a header, as 0.3.0 does. Refusing every such line was N674.

**Fix.** It compares each name with the values below it. A line is refused if some name is spelt like its column's numbers or codes, and none stands out from its own.
Numbers of up to four digits that count in steps are labels, such as `01,02,03` or `00,06,12`. Asking only that they rise would have refused a year that begins in October.

**Tests.** `test_no_table_is_made_like_a_first_row_of_codes`, which failed first. `TwoReadingsTest` has six first rows and ten headers.

**Cost.** A header with a single month, such as `product,01`, needs `--columns`.

**Limit.** A first row that is all words, or whose codes happen to count in steps, is still a header. Nothing in the file says otherwise.

**A regression (N893).** A test of that fix found `region,2024-01` refused above `12%`, since any two cells with digits and no letter counted as alike. So were the months `11,12,01`.
A name above text must now have the same signs as one of its values, and three or more months in order are labels. `TwoReadingsTest` has six more headers.
So a first row whose code has other signs than all below it is again a header, as in 0.3.0.
