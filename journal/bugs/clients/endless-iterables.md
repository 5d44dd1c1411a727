# Python listed every address of an IP network

Found by an independent model-run test: a row with `ip_network("2001:db8::/64")` ran until its memory was gone.

**Cause.** Whatever could be iterated was taken for a list, in three places: tagging for a node, copying a generator's rows, and turning
NaN into null in pandas. Each had a limit on depth and none on breadth, so `range(10**12)`, `itertools.count()` and a list that holds
itself twice did the same.

**Fix.** All three read a value against one allowance, about what a batch can hold. A value that exceeds it is refused by row and column,
so a handler can set it aside.

| the value | is refused |
| --- | --- |
| has a length that is too large | unread |
| has no length, and is bound for a column of single values | unread |
| has no length, and gives an object that no column holds | at that item |
| has no length, and gives good items without end | after a million |

**Not chosen.** Taking only collections and iterators for lists is simpler, but a job's own class with only `__iter__` worked in the
release. Naming the `ipaddress` classes would miss every other library's.

**Rows.** A generator of rows is now packed as it is read, where it was held whole as dicts. One that never ends cannot be told from a long
one, and an append is checked whole before any of it is queued. So it is refused at 10 million rows or 4 GiB.

**Tests.** `test_endless_values.py`.
