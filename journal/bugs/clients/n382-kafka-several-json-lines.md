# N382: The Kafka sink stored only the first JSON line of a record

Found by an independent model-run test of the clients and connectors. Ten records of ten lines gave ten rows, with no error.

**Cause.** Kafka's converter ignores whatever follows the first value, and so did the sink's own reading of the bytes.

**Fix.** A record is refused if anything but blanks follows its object. Storing the other lines would pass the transforms by.

**Test.** `SinkTest.aRecordWithMoreThanOneJsonObjectIsRefused` failed before.
