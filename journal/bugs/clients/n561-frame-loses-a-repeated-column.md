# N561: A frame with two new columns of one name was stored without the first

**Found by** an independent model-run test of the clients. It took a table that gains columns, and a frame that travels row by row, as after `concat(axis=1)` beside a column of objects.

**Cause.** New columns of a vague type are left out of the sample that a node checks, so no node saw the name twice. Each row then became a dict, in which the last value won.

**Fix.** The client refuses a repeated name before it makes any dict.

**Test.** `test_two_new_columns_of_one_name_are_refused_beside_objects_too` in `test_columns.py`, which failed first.
