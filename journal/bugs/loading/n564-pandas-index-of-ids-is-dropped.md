# N564: A load left out a pandas index of ids (partly open)

**Found by** an independent model-run test of the clients. The load exited with 0, and its note spoke of row numbers.

**Causes.** In Parquet and Arrow, any unnamed index of whole numbers passed for row numbers. So did a named one that shares a column's name, which pandas stores as if it had none.

**Fix.** An unnamed index follows the rule for CSV, so a negative number or one of over nine digits refuses the file. One with a column's name is left out only if it equals that column, as after `set_index(drop=False)`.

**Test.** `test_a_stored_index_is_left_out_only_if_no_value_is_lost` in `test_load_choices.py`, which failed first.

**Open.** Default `to_json` saves no index's name. A frame whose index `user` is 501, 77 and 9 gives the same bytes as a sample of three rows, which 0.3.0 documents as loading.
It is refused only if the table has a column that the frame lacks. `test_a_named_index_in_json_is_not_left_out` is expected to fail.

We looked for a narrower refusal, and found none. `df[df.n > 0]` and `groupby("user").sum()` both gave `{"n":{"1":7.0,"3":8.0,"4":9.0}}`, byte for byte.
`sort_values`, `drop_duplicates`, `tail` and `sample` also left labels other than 0, 1, 2. Sparing rising labels would miss every `groupby`, and refusing them stops every filtered frame.
Refusing only on tables that gain columns would stop jobs that have sent such frames under 0.3.0 without loss. Where the table has a place for the ids, the load is refused already.
