# N614: Under `auto.offset.reset=latest`, the reset that the Kafka sink advised filled no gap

An independent model-run test suspected it from reading.

**Cause.** Such a connector begins at the partition's end after a reset. That ended the sink's refusal and stored nothing.

**Fix.** Only an offset that is set, or a reading from the start, ends a stop for gaps. Under `latest` the errors say to set the offsets to 0.
The sink cannot itself start over, since a reset looks like a first start that died before its commit, and that must not store earlier records.

**Test.** `SinkTest.aTaskThatStartsAtTheEndSaysHowToFillGapsAndTakesNoResetForThat` failed before.
