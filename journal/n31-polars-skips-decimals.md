# N31: Polars gave no rows for a filter on a wide decimal without bounds

Independent model-run tests of tables and of the stock readers found it: `amount > 100` gave 0 rows of 900 past the 100th field,
and `amount < 0` lost rows after a widening to 38 digits.

**Cause.** Polars reads an absent decimal bound as 0.

**Fix.** Where a top-level decimal has no bound, a manifest lists its type's. A manifest's name now says which schema it was written
in, and maintenance writes it again, settled or not, if a column has been widened since, or if it names no schema and the
table has decimals. So an old table comes right after its next commit.

**Tests.** `test_polars_filters_as_the_model_does`, `test_filters_on_columns_widened_after_a_merge` and `WidenedBoundsTest`. The first
script now says right.

**Still open.** The second script still shows its widened case. It takes a receipt straight after the widening, before the round that
lists the files again, and that version keeps the old bounds. Listing them in the widening's own commit would close this, and was not
attempted. `WidenedBoundsTest` has it as expected to fail.

**Cost.** One pass over the manifests of each table with decimals, and one after each widening. Up to about 40 bytes a file for each
decimal past the 100th field.
