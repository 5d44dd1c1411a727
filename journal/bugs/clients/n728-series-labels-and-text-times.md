# N728, N792: A Series' text labels were refused, and its text times became null

**Found by** an independent model-run test of [N679's fix](n671-series-with-a-derived-index-is-refused.md). No release has the refusal. 0.3.0 also stored the nulls.

**Cause.** That fix knew labels only as categories, and took all but `datetime64` for a part of a time.

**Fix.** A level that fits nowhere is also left out if each row holds its value under another name, since nothing is lost then. For a column of times, text or a number with three parts or eight digits in a row is a whole time, and is refused if it does not fit.

**Rejected.** Leaving out all text that does not fit. Nothing tells the label `eu` from the true key `alice`, which would become null again.

**Test.** Three more in `test_series_index.py`. Those of whole times and of labels failed first.

**Cost.** A text label that the rows do not hold is still refused, though 0.3.0 dropped it. So now is a derived day that neither fits nor is in the rows. The job must drop or rename that index.

## That fix refused parts of a time (N792)

Found by an independent model-run test of it. It took `13:20:00` for a day's three parts, and found eight digits in the fraction of 13.333333333333334.

A number is now judged by its size. In text, a time of day counts as one part, and so does a word that may be a month. Spans are no whole times, and a row's copy of the key may be a float.
The new cases of `test_but_a_part_of_one_is_left_out`, and `test_so_is_a_fraction_that_they_hold`, failed first.
