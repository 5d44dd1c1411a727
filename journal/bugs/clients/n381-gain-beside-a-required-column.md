# Python refused sound rows that brought a column, if another was required (N381)

Found by an independent model-run test of the clients. `[{"id": 1}, {"id": 2, "country": "DE"}]` got "a value is required".

**Cause.** A row that a node must convert has a stand-in of nulls among the packed rows. After a gain, those were fitted again with the rest.

**Fix.** A sound row stands in when that happens.

**Test.** `test_required_columns.py`, which failed first.
