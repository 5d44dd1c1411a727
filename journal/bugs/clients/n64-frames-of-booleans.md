# N64: A large frame of booleans was not divided, and failed its stream

Found by an independent model-run test of the Python client, with 400,000 rows of 100 boolean columns.

**Cause.** The client measured a batch in Arrow, where a boolean is a bit. A node stores it as a byte, and counts nine for each value
while it decodes. Values inside lists were not counted at all.

**Fix.** A batch that is not small is measured against both of the node's limits, with its nested values. It is divided, or refused
by `append` if it has a cursor.

**Test.** Both cases of `test_many_values.py` failed before the fix. The script that showed the bug passes.

**Cost.** A pass over the offsets of each batch of over 4 MiB, not measured.
