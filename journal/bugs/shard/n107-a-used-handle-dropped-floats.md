# After a column was added, a used handle's commit of other floats got 200

**Found by** independent model-run tests of tables and of recorded histories (N107). A script used a handle twice, for readings that differed only in a double. The second was acknowledged and dropped.

**Cause.** Floats were left out of the comparison whenever the schemas' ids differed. A commit's digest also ignored rows of nulls at its end.

**Fix.** See [the rule for repeats](../../decisions/shard/one-rule-for-repeats.md). The repeat is read in the first copy's schema, and all values count. From level 4 the digest counts the rows if the last is all nulls.

**Test.** `RepeatedCommitsTest.otherFloatsAreToldFromARepeatAfterTheColumnsChange` and `rowsOfNullsCount`.
