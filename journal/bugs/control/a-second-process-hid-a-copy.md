# A second process at a node's address switched off the check for copies

**Found by** reading the code. No release had it.

**Cause.** A starting process notes that the last run at its address has ended, so that its late heartbeats do not pass for signs of life. If that run was in fact alive, its heartbeats counted for nothing ever after.

**Fix.** Such a note names the run's last stored beat, and lapses 50 beats later. A run's own note, as it stops, never lapses.

**Cost.** If a killed node had been cut off for over 50 beats, and its heartbeats land late and in turn, a start may be refused and need repeating.

**Left.** The check is off for those 50 beats. That of the endpoints still applies.

**Test.** `CopiedBucketTest.aMixIsRefusedThoughASecondProcessAtTheNodesAddressOnceTookItForEnded`.
