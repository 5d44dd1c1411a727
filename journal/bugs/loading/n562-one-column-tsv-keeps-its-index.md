# N562: A tab-separated file of one text column was stored with its index in each value

**Found by** an independent model-run test of the clients. pandas' `to_csv(sep="\t")` gave `0`, a tab and `/a` for `/a`, unless the file was named `.tsv`.

**Cause.** The header was stripped before its separators were counted, and its only tab came first.

**Fix.** A header that has no other separator keeps its leading tab. One that has others is still stripped, so that an indented file with commas loads as before.

**Test.** `test_a_leading_tab_shows_the_separator_of_a_single_column` in `test_load_choices.py`, which failed first.
