# N223: One Kafka record with a field `user.id` beside a struct `user` failed the task for good

Found by an independent model-run test of the connectors, with `errors.tolerance` at `all`.

**Cause.** The sink did not validate the schema that a record would give, and took the node's refusal for its own failure.

**Fix.** It validates that schema, so the record is a dead letter.

**Test.** `SinkTest.aFieldThatSpellsANestedColumnsPathIsADeadLetter` failed before the fix.
