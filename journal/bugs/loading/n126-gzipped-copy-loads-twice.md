# A file and its gzipped copy were both loaded (N126)

Found by an independent model-run test of the command line: after `gzip -k`, a folder gave every row twice, with exit 0.

**Cause.** The list of copies' endings lacked `.gz`. The check also needed the original to be there, so `x.csv.gz` beside `x.csv.bak` would have passed even with it.

**Fix.** All such endings come off every name, and two files that are left with one path are refused. `x (1).csv` and `x.csv.1` are often the next of a series,
so they are refused only if their bytes equal the original's.

**Cost.** Two different files called `x.csv` and `x.csv.gz` need a command each.

**Test.** `test_two_forms_of_one_file_are_refused` in `test_load_choices.py`, which fails on 0.3.0.
