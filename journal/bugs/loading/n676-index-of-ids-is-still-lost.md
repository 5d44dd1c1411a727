# N676: A pandas index of ids was still lost in three ways

**Found by** an independent model-run test of [N564's fix](n564-pandas-index-of-ids-is-dropped.md).

**Causes.** Only loads compared an index with the column that has its name, so Arrow in Python and over HTTP lost it. And pandas stores evenly spaced ids as a range, whose ends nobody looked at.

**Fix.** Python and the node that takes a body make the same comparison. A load judges the ends of an unnamed range.

**Tests.** `test_an_index_with_a_columns_name_must_equal_it` in `test_cut_arrow.py`, and `test_an_unnamed_range_of_ids_is_not_left_out` in `test_load_choices.py`. Both failed first.

**Cost.** A body with such an index is decoded once more.
