# N671, N679: The fix of N566 refused Series of complete dicts

**Found by** an independent model-run test of [that fix](n566-series-loses-its-named-index.md). No release has this bug.

**Cause.** `groupby` names a derived key, such as a month or a band, after the column that it came from. The fix forced such a level into that column, or into a new one. It also forced in a former name, and failed on two levels of one name.

**Fix.** A level is left out if it is of a kind that no column holds, or if its column takes none of its values. A former name is left out of a row that has the column's new name, and a dropped column's always. Of two namesakes the first counts.

That brought N566 back for a true key of which no value fits, such as times with nanoseconds (N679, from the same test). So only categories, truth values, and what is no time but is meant for a column of times may now be left out that way.
`test_a_true_key_that_does_not_fit_is_refused` failed first.

**Test.** Three more in `test_series_index.py`. The finder's script showed the refusals first. All three fail on the client from before the fix.

**Limit.** A derived key that does fit its source column, such as `v // 10`, fills it, as it would in a frame.
