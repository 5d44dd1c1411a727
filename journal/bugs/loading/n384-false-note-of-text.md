# A load said that it kept `00501` as text, and stored 501 (N384)

Found by an independent model-run test of the clients, on a table that gains columns and already had `zip long`.

**Cause.** The notes of a guess were printed for every column of the file.

**Fix.** Only columns that the table lacks get one. The value follows the rule for CSV, and is still 501.

**Test.** `test_only_a_gained_column_is_said_to_be_text` in `test_load_choices.py`, which failed first.
