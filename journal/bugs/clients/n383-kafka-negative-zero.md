# N383: The Kafka sink stored JSON's -0.0 as 0.0

Found by an independent model-run test of the clients and connectors.

**Cause.** The converter goes by way of a decimal, which has no negative zero. The sink took the changed number for a transform's work, and kept it.

**Fix.** `JsonNumber` expects that change, so the original is put back.

**Test.** `JsonValuesTest` now sends `-0.0`, and failed before.
