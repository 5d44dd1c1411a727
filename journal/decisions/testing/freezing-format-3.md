# Freezing format 3 with buckets and specimens

**Problem.** A frozen format needs stored bytes of every record and field. A real node cannot give them all in a small bucket: a `ration`
takes 8 MB of streams, and stalls, contests and losses each need a fault of their own.

**Choice.** There are two kinds of fixture. Real nodes wrote the buckets, which prove that stored data keeps its meaning.
*Specimens* are made from the stored types, with every field filled in, and take 17 kB. They prove only that every field is still
decoded with its value, and that nobody adds one without a new level.

**Rejected.** Adding the new features to the sample tables would have given each format its own expected rows, where one test now serves all.

**Not covered.** No test demands that a frozen log replays each of the records that format 3 added. `FixtureContentsTest` demands that only of the twenty older kinds.

**A wrong guess.** `FixtureTest` repeated each stream's last batch with other rows, and expected a repeat's answer. Format 3 stores that batch's digest, and
rightly refused. The test now demands the refusal there, which also freezes the digest.

**The version number** is written out in each pom. Maven 3's `${revision}` would need another plugin for an installed client's pom to be usable.
Maven refuses a module that disagrees, and a test holds Python and the API description to the same number.
