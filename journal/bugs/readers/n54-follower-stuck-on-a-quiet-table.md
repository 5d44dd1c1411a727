# N54: the Spark follower stuck on a table that commits seldom

An independent model-run test of the Python client and the stock readers found it. It stopped with "Cannot process overwrite snapshot" at the first commit after a quiet spell.

**Cause.** A snapshot's age ran from its child. Spark's position stays at the last append when maintenance follows, so that
append aged all through the spell.

**Fix.** Age runs from the next append. Segments that were already stored keep their recorded times.

**Test.** `HistoryTest.theLastAppendBeforeAQuietSpellOutlivesTheNextCommit`. The script now says right.

**Cost.** A quiet table keeps a few more snapshots, and the files that they reach.
