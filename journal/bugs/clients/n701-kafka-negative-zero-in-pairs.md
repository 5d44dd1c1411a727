# N701: The Kafka sink stored -0.0 as 0.0 in a declared map whose keys are not strings

**Found by** an independent model-run test of the connectors' fixes.

**Cause.** Such a map comes as a list of pairs, in which the sink did not look for the original values. For the same reason it refused a null there that had a default.

**Fix.** It matches pairs by key, if the keys are integers, floats, booleans, dates or timestamps.

**Test.** `SinkTest.aMapOfPairsKeepsItsNegativeZeroAndItsNull` failed before.

**Open.** A zero still loses its sign where the sink cannot find its place: under another kind of key, as a key itself, or in a field that a transform moves in a way that the sink does not follow. Refusing would also stop records whose zero was a plain one.
`SinkTest.aZeroKeepsItsSignWhenRenamedBehindAPredicate` is expected to fail. The fix of [N722](n722-kafka-rename-onto-a-used-name.md) mended a plain rename.
