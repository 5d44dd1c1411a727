# Rows from a generator were stored as they stood after its last row

**Found by** an independent model-run test of the clients.

**How it showed.** A generator that refilled one dict stored its last row three times, and the groups of `itertools.groupby` were stored as empty lists.

**Cause.** `append` made a list of the rows before it looked into any.

**Fix.** A row that does not come from a list is copied as it is taken, with its containers and iterators.

**Test.** `test_a_generators_rows_are_stored_as_they_were_when_it_gave_them` failed before the fix.

**Cost.** Such rows take one more pass, in Python.

## What that missed, and what it broke

**Found by** an independent model-run test of that fix.

**How it showed.** Groups and refilled lists were still read late inside a named tuple or a tuple, and so were a dict's views and an `array.array`. And
`on_rejected` behaved differently from the last release: it got a plain dict for a generator's own object, and a good row in place of a bad one once it had taken an earlier row out of the job's list.

**Cause.** The copy knew too few containers, the handler was given that copy, and a list was no longer copied at all.

**Fix.** The copy takes in every mapping, view, mutable sequence, tuple and named tuple. A list is copied again. The handler gets the job's own row while that still equals the copy.

**Tests.** `test_so_are_those_in_other_containers` and the two tests of handlers after it failed before the fix.

**Cost.** A generator's rows are held twice until `append` returns.

## Classes of the job's own

**Cause.** The copy still went by a list of containers, and left any other iterable to its own `copy`, which may be missing or shallow. So a Series that held a refilled list was read late too.

**Fix.** Whatever would later be read as a list is read at once. The handler's row is chosen by copying the job's own again and comparing the copies, so it need not equal a list.

**Tests.** The last three cases of `test_so_are_those_in_other_containers` failed before the fix.

**Cost.** A rejected row's iterables are read twice.
