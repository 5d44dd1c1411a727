# N502: The Kafka sink refused good records behind a transform

**Found by** an independent model-run test of the connectors' fixes.

The fix of [K104](k104-kafka-resets-and-declared-json.md) caused it, so no release has it. The worker's converter keeps nulls. Behind `ExtractField`, a record with one null and one value that equals its default stops the task, or becomes a dead letter.

**Cause.** A sink cannot see the worker's settings. It took every null in the bytes as replaced, and so doubted each default that a transform had moved.

**A first fix** looked for a null that had survived the conversion. It failed if the transform dropped every such null.

**Fix.** The sink [asks the worker's converter](../../decisions/clients/kafka-sink-looks-into-the-worker.md). If that keeps nulls, and the record's bytes hold a default of their own, nothing is refused.
The second condition stays because transforms such as `Flatten` also turn nulls into defaults.

**Tests.** In `SinkTest`, `aMovedDefaultIsStoredBesideANullThatTheConverterKept` and `aMovedDefaultIsStoredThoughATransformDroppedTheNullThatTheConverterKept` failed before.
So did `test_kafka.py::test_the_sink_sees_what_the_workers_converter_and_transforms_do`, on a real worker.

That second condition was too weak, and [N691](n691-kafka-transforms-put-defaults-in.md) replaced it.
