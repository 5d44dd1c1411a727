# Arrow's `00501` became 501 in Python and over HTTP (N235)

Found by an independent model-run test of the clients. The manual says that it is refused.

**Cause.** Only loads applied the rule. Python also packs plain dicts as Arrow, and those may spell a number so.

**Fix.** Every Arrow body follows the rule. `convert_rows` follows it if the call says `declared`, which Python does for Arrow that it was given. Clients and nodes of 0.3 lack that field, and still drop the zeros.
A job that relied on it must cast the column.

**Test.** `test_declared_text.py`, which failed first.

**Frames that travel row by row.** A later independent model-run test found that a Polars frame with an `Int128` column still had its text read as numbers.
So had one with an `Object` column, and Arrow with a list view or a decimal of over 38 digits. Their text now goes to the node as Arrow first, if it is meant for a column with numbers.
That costs a call for each such column. All six cases of `test_so_is_a_frame_that_travels_row_by_row` failed first. Text inside an `Object` column is an object, and is still read as a number.
