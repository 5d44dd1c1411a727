# N201: a file that was missing during a rewrite was never rewritten

**Found by** an independent model-run test of the core.

**How it showed.** A data file was away while a change of columns had it rewritten, and was then put back. It kept its dropped values, PyIceberg misread it for good, and nothing named it.

**Cause.** A round listed such a file in a manifest whose name claimed the new schema, so that no round would try again.

**Fix.** That manifest now has its files' true schema, and the mark `-aside-`. Rounds take it once nothing else is left to rewrite. A round that only tries such files again, in vain,
fails with the file's error. So `status` names the file and the tries back off, while joins and purges go on.

**What failed.** At first a file that had been set aside was planned into a join with new ones, which stopped the table's compaction. Such files are now left out of joins.

**Tests.** `OutdatedFilesTest.aMissingFileIsNamedHoldsUpNoOtherAndIsWrittenAgainOnceItIsBack` and `norDoesItHoldUpAPurge` failed before.

**Left.** A manifest that 0.3.0 misnamed stays so until the table's next rewrite, which adding any column starts.

**Cost.** While such a file is damaged, the table stays withheld from the readers that would misread it.
