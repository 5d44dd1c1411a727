# A numbered copy loaded twice once its folder was gzipped (N389)

Found by an independent model-run test of the clients. So did `Copy of x.csv`.

**Cause.** Compressed bytes were compared, and gzip stores the file's name.

**Fix.** The files of a series are compared once gunzipped, first by their start and then whole. `Copy of` counts as numbering.

**Test.** `test_a_copy_is_known_by_its_bytes_before_gzip` in `test_load_choices.py`, which failed first.

**Not changed.** `x 2.csv` is no copy's name, since `day 1.csv` and `day 2.csv` may rightly be equal.
