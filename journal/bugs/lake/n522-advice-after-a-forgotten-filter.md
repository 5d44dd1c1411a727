# N522: After a filter was forgotten, the error's own advice doubled rows

**Found by** an independent model-run test of K122's fix, which made the case common. Before, it took 33 replacements.

**How it showed.** A follower that came after `history` was told to discard "those rows", with no filter to find them by, and the command line printed a scan that gave their successors.

**Cause.** The message had one ending, whether or not it could name every replacement.

**Fix.** If it cannot, it says to read the table afresh, and no scan is printed.

**Test.** The lake's `RemovalTest` checks that ending.
