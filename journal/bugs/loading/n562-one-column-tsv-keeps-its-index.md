# N562, N677: A tab-separated file of one text column was stored with its index in each value

**Found by** an independent model-run test of the clients. pandas' `to_csv(sep="\t")` gave `0`, a tab and `/a` for `/a`, unless the file was named `.tsv`.

**Cause.** The header was stripped before its separators were counted, and its only tab came first.

**Fix.** A header keeps its leading tab if the next line has a value before its first tab. So an indented file with commas loads as before.
The first fix kept it only in a header without other separators, and a later test found that it missed the name `city, state` (N677).

**Test.** `test_a_leading_tab_shows_the_separator_of_a_single_column` and `test_a_name_may_hold_a_comma_after_a_leading_tab` in `test_load_choices.py`, which failed first.

**More commas than tabs (the rest of N677).** A tab only won a tie, so `town, county, state` was still split at its commas. No column's name may hold a tab, so a header's tabs are either separators or padding.
They now win if the next line has as many, and none stands beside another separator or at the end. `test_names_may_hold_more_commas_than_the_header_has_tabs` failed first.
