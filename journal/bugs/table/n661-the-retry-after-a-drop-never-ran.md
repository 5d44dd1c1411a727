# N661: Dropping `"city "` beside `city` still stopped a busy writer

**Found by** an independent model-run test of the fixes to the nodes. N584's fix caused it.

**Cause.** A batch that was checked before the drop and logged after it is refused by the log's rule, and should be told to retry. That branch came after the one that tries other digests, which takes the same error code, so it never ran. It had no test.

**Fix.** It comes first.

**Test.** `FormerNamesTest.aBusyWriterCarriesOnWhenAColumnWithAStrayBlankIsDropped` failed first.

**Cost.** None.
