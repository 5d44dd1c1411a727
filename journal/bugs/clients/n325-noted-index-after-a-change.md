# A noted pandas index was dropped after a change to the table (N325)

Found by an independent model-run test of the fixes to names, types and writers. An Arrow table with only pandas' note of a range index was stored without it if the column had been renamed,
or if the table began to gain columns after the writer or node last read its rules. So it was if the column was added under an open Python writer. Release 0.3.0 has all three.

**Cause.** The checks of N228 went by current names and remembered rules.

**Fix.** A note is matched against former names too. One that names no known column makes a Python writer read the table afresh, and so does any note in a post.
A request with a handle goes by the handle's columns, or a true repeat could be refused.

**Test.** `test_a_note_is_refused_after_a_change_to_the_table` in `test_range_index.py`. Nine of its twelve cases failed first.

**Cost.** Each append or post with a leftover note costs a look-up. A Python callback cannot wait for that, so its append is refused. `replace_schema_metadata()` removes the note.
