# N872: A Kafka number with a leading zero was stored as invalid JSON text, and could make no column

**Found by** an independent model-run test of the Kafka sink's last fixes, on real brokers and workers. A regression of the fix of [N755](n751-kafka-json-that-passed-unchecked.md).

**How it showed.** A string column got `{"hour":09}`. `01.5` could not create a column, and `007` named another table than under 0.3.

**Cause.** The zeros were in the number's text, which everything reads.

**Fix.** The text is valid JSON again. Only a number that is itself a string column's value keeps its zeros.

**Test.** `SinkTest.leadingZerosStayOutOfJsonTextAndTableNamesAndStopNoNewColumn` failed before.

**Cost.** One more walk over each row's values, not measured.
