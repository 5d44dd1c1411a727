# N843: A partition field got a second name beside a column that had it in capitals

**Found by** an independent model-run test of the upgrade, as a lead from reading the code. No release had it.

**How it showed.** A table by `day(at)` had a column `AT_DAY`. After a rename of `at` and a new partitioning, one partition field was `at_day` in the first spec and `at_day_0` in the next. Release 0.3 calls it `at_day` throughout.

**Cause.** A table that is made like another may need a suffix in its first partitioning. That was given whenever the rules listed the partitionings, which a rename also brings about, and it ignored letter case, which the check of a new table does not.

**Fix.** In the first partitioning only a name in the same letter case is a clash. So every name that a new table can have stays.

**Test.** `PartitionTest.aPartitionFieldKeepsItsNameBesideAColumnThatHasItInCapitals` failed first. A first version looked only at the first spec, which is never written again, and passed.
