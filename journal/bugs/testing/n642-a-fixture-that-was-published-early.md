# N642: the spread fixture sometimes had a row too many in its base tables

**Found by** `test_spread_fixture.py`, which counted 19 published rows instead of 18 in a newly written `spread-4`. The fault was in the fixture's writer.

**Cause.** It set `merges-per-version=100` to keep merges from being published. But each table also falls due once in that many merge ages, at a moment drawn from its id.
That is every 83 s, and nine tables were exposed for a second or more.

**Fix.** The store refuses all of a table's uploads but data files from before that stage, where it used to refuse only during the next.

**Check.** With the period cut to two merge ages, the old writer left 22 published rows, and the new one 18. The stored fixtures are right, and were not written again.
