# N701: The Kafka sink stored -0.0 as 0.0 in a declared map whose keys are not strings

**Found by** an independent model-run test of the connectors' fixes.

**Cause.** Such a map comes as a list of pairs, in which the sink did not look for the original values. For the same reason it refused a null there that had a default.

**Fix.** It matches pairs by key, if the keys are integers, floats, booleans, dates or timestamps.

**Test.** `SinkTest.aMapOfPairsKeepsItsNegativeZeroAndItsNull` failed before.

**The rest.** A zero still lost its sign under another kind of key, as a key itself, or in a field that a transform moved unseen. The converter is now [given a zero that keeps its sign](../../decisions/clients/kafka-transforms-get-no-defaults.md), so no place need be found.
`ExactConverterTest.aRenamedValueIsExactBesideANull` has those cases.
