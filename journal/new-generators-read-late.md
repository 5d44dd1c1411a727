# Rows from a generator were stored as they stood after its last row

**Found by** an independent model-run test of the clients.

**How it showed.** A generator that refilled one dict stored its last row three times, and the groups of `itertools.groupby` were stored as empty lists.

**Cause.** `append` made a list of the rows before it looked into any.

**Fix.** A row that does not come from a list is copied as it is taken, with its containers and iterators.

**Test.** `test_a_generators_rows_are_stored_as_they_were_when_it_gave_them` failed before the fix.

**Cost.** Such rows take one more pass, in Python.
