# N222: Two Kafka records whose new fields clashed took 500 good ones with them

Found by an independent model-run test of the connectors.

**Cause.** When each record's columns could be gained but their union could not, the sink brought none, and looked at the table only once for each poll.

**Fix.** It halves the records until their union can be gained, and looks again for as long as a look changes the table. It also looks again if a rival's columns made the node refuse, which has no test.

**Test.** `SinkTest.recordsWhoseNewFieldsCannotGoTogetherTakeNoOthersWithThem` failed before the fix.
