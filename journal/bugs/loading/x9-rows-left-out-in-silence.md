# X9: loads left out rows of empty cells and hidden names without a word

**Found by.** A reading of the manual against the brief.

**How it showed.** A row that is null in every column did not survive `scan --format csv` and `append`. Files whose
names start with `.` or `_` were left out unsaid.

**Cause.** Both are right for a spreadsheet's padding and for a writer's by-products, and wrong for some other files.
Nothing in the input says which.

**Fix.** `--keep-empty-rows` stores such rows. Without it a note counts them and gives the first line. A note names the
hidden files and folders that were left out, and each loads when it is named on its own. The default stays: the manual
promised it, and counting other rows under the same fingerprint would make a load that is resumed after an upgrade skip
or double rows.

**Test.** `test_rows_of_empty_cells_are_counted_or_kept` in `proof/acceptance/test_load_choices.py`. It fails on the
released build. A blank line in a file of one column was at first still missed, since the parser reports it by another
call.

**Cost and limits.** One new flag. A `dt=` folder for which the table has no column is still ignored with a note: any
folder above a file may have `=` in its name.
