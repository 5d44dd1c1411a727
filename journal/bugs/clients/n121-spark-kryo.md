# N121: With Spark's Kryo serializer, every write failed

Found by an independent model-run test of the connectors.

**Cause.** A task's message is a record, which Spark's Kryo cannot handle. **Fix.** The message tells Kryo to use Java's serialization.

**Test.** The session of `test_spark.py` now uses Kryo, and failed before the fix. The driver that runs the manual's recipe keeps the default.
