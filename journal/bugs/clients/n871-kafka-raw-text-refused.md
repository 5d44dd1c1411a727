# N871: The Kafka sink refused raw text that looked like JSON with a schema

**Found by** an independent model-run test of the Kafka sink's last fixes, on real brokers and workers. Mostly a regression of the fixes of N721 and N754.

**How it showed.** With `StringConverter` and `HoistField`, a Debezium record failed the task: "the converter may have changed a null". So did a payload that did not fit its schema, though it was to be stored as text.

**Cause.** The sink judged by the bytes alone, and did not tell another converter from one that it could not reach.

**Fix.** If the worker's converter is found, and is not Kafka's for JSON with a schema, no envelope is looked for.

**Test.** `ExactConverterTest.anotherConvertersTextIsTakenThoughItLooksLikeJsonWithASchema` failed before.

**Cost.** Another maker's converter that wraps Kafka's is now taken as it is too, as the manual says.
