# NaN in a pandas Series of dicts was no longer null

Found by an independent model-run test of this round's fixes, against the released build. It was stored as NaN in a `double` column, and had its
row refused or set aside in a `long` column.

**Cause.** N23's fix takes such a Series as a list of dicts, in which NaN is a number. Before it, Arrow had applied pandas' rule.

**Fix.** NaN in a pandas Series' dicts and lists becomes null first.

**Test.** `test_gaps_in_a_series.py` failed before the fix. The tester's script passes.

**Cost.** The dicts are copied.
