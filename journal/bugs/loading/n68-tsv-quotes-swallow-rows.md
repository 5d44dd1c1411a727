# N68: two stray quotes in a TSV swallowed the rows between them

**Found by.** An independent model-run test of the clients.

**How it showed.** "Appended 200 rows" of 1,000, with exit 0.

**Cause.** CSV's quoting was applied whatever the separator. By those rules the file was valid, so it had two readings.

**Fix.** With tabs or bars, a record whose quotes span two or more lines that each have enough separators to be a row is
refused. `--quoting none` or `--quoting csv` then says which is meant; without a flag neither kind of file could be
loaded. Not every line has to look like a row, or one ragged line would hide the rest.

**Test.** `test_stray_quotes_in_a_tsv_file_do_not_swallow_rows` in `proof/acceptance/test_load_choices.py`. It fails on
the released build. `TwoReadingsTest` has bars, ditto marks and `--like`. The script that showed it now finds nothing
wrong.

**Cost and limits.** One new flag. With commas or semicolons quoting is the rule, and is still assumed. A value on one
line that starts and ends with a quote still loses them unless `--quoting none` is given.
