# N542 and N543: A replacement's filter went too early, or never

**Found by** an independent model-run test of the core. K122's fix caused the first, and missed the second.

**How it showed.** A filter that followed a delete was forgotten at that delete's purge, however new it was, so followers had to read the table afresh. And the filter of a table's first commit was never forgotten.

**Cause.** A replacement marked its purge at the snapshot before its own, and a purge therefore forgot filters up to one past its mark. A delete just before has the same mark, and for a first commit the mark is 0, which means none.

**Fix.** The mark is the replacement's own snapshot, and a purge forgets filters up to its mark.

**Tests.** `RemovalTest.aFilterDoesNotGoWithAnEarlierDeletesPurge` and `theFilterOfATablesFirstCommitGoesToo` failed first. My first version of the former passed without the fix, because appends alone start no purge in that harness.

**Cost.** A purge takes one snapshot more, which has the table between the removal and the new rows. A filter that 0.3 stored goes only with the purge after its own.
