# N502: The Kafka sink refused good records behind a transform

**Found by** an independent model-run test of the connectors' fixes.

The fix of [K104](k104-kafka-resets-and-declared-json.md) caused it, so no release has it. The worker's converter keeps nulls. Behind `ExtractField`, a record with one null and one value that equals its default stops the task, or becomes a dead letter.

**Cause.** A sink cannot see the worker's settings. It took every null in the bytes as replaced, and so doubted each default that a transform had moved.

**Fix.** If such a field is still null after conversion, the converter replaces none, and nothing is refused. The field's name must match, since `Flatten` makes nulls of its own.

**Test.** `SinkTest.aMovedDefaultIsStoredBesideANullThatTheConverterKept` failed before.

**Left.** If the transform drops or renames every such null, the record is still refused. Naming the converter and its setting in the connector avoids that. Undoing the refusal would store defaults for nulls in silence, which is worse.
`aMovedDefaultIsStoredThoughATransformDroppedTheNullThatTheConverterKept` is expected to fail.
