# A quiet table's metadata file grew with every round of a rewrite

Found by an independent model-run test of the fixes to tables. A table of 3,000 files gained five columns and no rows. Each round added 79 kB
to its metadata file, which every later round stored again and every look-up carried.

**Cause.** A segment of history records when the first append followed it, so none was made until there was one. That was harmless while
rounds only followed appends. They now follow each other until every older file is written again.

**Fix.** A segment is made regardless, with the greatest time, and the first round that sees an append dates it.

**Test.** `theRoundsOfAQuietTableLeaveItsMetadataFileAndExpireOnlyAfterTheNextAppend` failed before the fix, with 61 snapshots in the file.

**Cost.** The earlier release does not date such a segment. After going back, that table's history grows to its cap, or until the next upgrade.

**Not changed.** A quiet table also keeps the replaced files, until `history` after its next append. A stopped Spark stream stands on the last append,
so that cannot expire sooner. The manual said that they go after `history`, and now says this.
