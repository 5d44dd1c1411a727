# N293: a file that was put back waited for another that was still lost

**Found by** an independent model-run test of the fixes to base tables.

**How it showed.** Two files of different partitionings were missing during a rewrite. The newer was put back, and kept its dropped column.

**Cause.** Rounds always tried the first manifest that was set aside, and a failed round changes nothing.

**Fix.** Each round draws one of those manifests, seeded by its time.

**Test.** `OutdatedFilesTest.eitherOfTwoLostFilesIsWrittenAgainOnceItIsBack` failed before.

**Left.** By reading, lost files that fill a whole round can still hide a sound one in the same manifest.

**Cost.** While some files stay lost, one that is back may take several tries, which back off.
