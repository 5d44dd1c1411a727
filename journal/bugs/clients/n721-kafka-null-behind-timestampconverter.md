# N721: Behind `TimestampConverter`, or inside a null struct, the Kafka sink stores a null as its default

**Found by** an independent model-run test of the fix of [N691](n691-kafka-transforms-put-defaults-in.md), on a real worker. It is open, and 0.3.0 does the same.

**How it shows.** An optional number with the default 0 is sent as null, and stored as 1970. Behind `Flatten` and then `InsertField`, a null struct's fields get their defaults.

**Cause.** The sink knows a default by the schema after the transforms, and the converted field has none there. And it looks for lost nulls only if the null's own field has a default, not one inside it.

**No code was tried.** Restoring every null that the bytes have would undo transforms that fill one in on purpose. `replace.null.with.default=false` on the converter and each transform avoids both cases.

**Test.** `SinkTest.aNullStaysBehindTimestampConverter` is expected to fail.
