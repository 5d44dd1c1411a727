# N234: A Kafka task that started while its brokers were away stayed failed

Found by an independent model-run test of the connectors.

**Cause.** The sink asked the brokers when it was given partitions, and Connect repeats only `put`. **Fix.** It asks there, since [N114](n114-kafka-stale-offsets.md).

**Test.** `ConnectLoopTest.aTaskThatStartsWhileTheBrokersAreSilentWaitsForThem`. It was written after the fix, and not run on the old sink.
