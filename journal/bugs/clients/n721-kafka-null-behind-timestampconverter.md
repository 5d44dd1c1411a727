# N721: Behind `TimestampConverter`, or inside a null struct, the Kafka sink stored a null as its default

**Found by** an independent model-run test of the fix of [N691](n691-kafka-transforms-put-defaults-in.md), on a real worker. 0.3.0 does the same.

**How it showed.** An optional number with the default 0 was sent as null, and stored as 1970. Behind `Flatten` and then `InsertField`, a null struct's fields got their defaults.

**Cause.** The sink tried to undo the damage after the transforms, by imitating each one's moves and knowing a default by its value. Every fix of that had left a case or broken one.

**Fix.** It [prevents the damage](../../decisions/clients/kafka-transforms-get-no-defaults.md) instead, and the imitation is gone.

**Tests.** `ExactConverterTest` runs Connect 3.9's own loop, converter and transforms, and fails if the sink leaves the converter as it is. It replaces the cases in `SinkTest` that gave the sink records already transformed. Three of those expected a refusal, where the right row is now stored.
`test_kafka.py::test_the_sink_sees_what_the_workers_converter_and_transforms_do` checks a null on Connect 4.4. The finder's eleven cases pass there too.
