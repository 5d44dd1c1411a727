# N674, N675: A header of months was refused, and more first rows were lost (partly open)

**Found by** an independent model-run test of [N565's fix](n565-headerless-csv-with-date-order.md).

**How it showed.** That fix refused `product,01,02,03`, which 0.3.0 loads (N674). It still took `alice,00501` for a header above `bob,00502`, since that column is text (N675).

**Cause.** Digits and `NA` are as good names as values, so their spelling alone cannot decide.

**Fix.** They refuse a line only with a second sign: it names none of the table's columns. A word above a column of numbers or dates still shows a header. Without that exception, a test's `n,2023` was refused.

**Tests.** `test_but_months_may_name_columns` and `test_nor_is_one_above_text_that_names_no_column` in `test_load_choices.py`, which failed first.

**Cost.** A file that shares no column with its table brings none if one of its names is like that. Add one of them first.

**Open.** `table create --like` has no table to go by, and takes `ann,007` for a header, as 0.3.0 does. Refusing it was N674. `test_no_table_is_made_like_a_first_row_of_codes` is expected to fail.
