# Adding thousands of columns to partitioned tables ran a node out of memory

**Found by** an independent model-run test of [the fix that writes added columns blank](../readers/n32-pyiceberg-not-equal.md), before any release had it.

**How it showed.** Four tables had 500 partitions, with two files of one row in each, and gained a struct of 4,500 doubles. A node with a heap of 512 or 640 MiB died within 20 s.
With one file in each partition, so that nothing was joined, it did not.

**Cause.** A round is limited by what it reads, and each join now turned 2 kB into 580 kB. Renewals stored their files as they went. Joins held theirs to the round's end, up to
256 MiB on any heap, and two rounds run at once.

**Fix.** Joins store what is held as renewals do, once it reaches 16 MiB.

**Test.** `aRoundDoesNotHoldAllTheJoinedFilesThatAddedColumnsSwell` held 48 MiB before the fix. The four tables are now rewritten on a heap of 512 MiB.

**Cost.** A round that joins several partitions waits for an upload after each 16 MiB.
