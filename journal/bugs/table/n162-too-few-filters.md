# N162: `rows_replaced` gave fewer than 32 filters

**Found by** an independent model-run test that followed the manual.

**How it showed.** Of 30 filters of 78 characters, a follower was told 25.

**Cause.** All filters shared 2,000 characters. Two long ones with the same start also counted as one, with no notice.

**Fix.** The last 32 are always kept, each to 8,000 characters. If one was cut, the error says that filters are missing.

**Tests.** `DeletesTest.aFollowerIsToldThirtyTwoLongFiltersInFull` and `RemovalTest.aFollowerIsToldThatAFilterWasCutShort` failed before.

**Cost.** A table with 32 such filters has 256,000 more characters in each metadata file. That is why a filter, which may have a million, is still cut.
