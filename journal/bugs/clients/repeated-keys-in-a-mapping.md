# A `MultiDict` kept only the last value of a repeated key

**Found by** an independent model-run test of the clients. A row with `tag=a` and `tag=b` was stored as `b`, with no error. So was
such a value in a map column.

**Cause.** The Python client copied a mapping's items into a dict in three places: for a node, for a generator's rows and for
pandas' NaNs.

**Fix.** The copies keep every pair, and a mapping whose `items()` repeat a key travels as pairs, which a node already refused.
For a whole row its reason is the general one, that a row must give its values by column name. A class whose `items()` give each
key once is still taken at its word.

**Test.** `test_a_mapping_that_repeats_a_key_is_refused` in `test_unusual_values.py` failed before the fix, for a list, an iterator
and a Series.

**Cost.** One more pass over a mapping that is not a plain dict.
