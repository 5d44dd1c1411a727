# N390: Behind a transform, the Kafka sink stored JSON numbers with other digits

Found by an independent model-run test of the clients and connectors. A cast to text stored 18446744073709551615 as "-1". After a move, 1.1 beside 1.10 was stored as "1.10".

**Cause.** [N119's fix](n119-kafka-json-values.md) mended only values that were still numbers, and took equal numbers for one.

**Fix.** For a number that the converter changes, the sink also knows what a cast makes of it. Text in the number's own place gets its digits back, and any other such value is refused.
A moved number with several possible spellings stays a double, which a `string` column refuses.

**Test.** `JsonValuesTest.aCastOrMovedNumberIsStoredAsItsOwnTextOrRefused` failed before.

A transform that computes with a number still gets the converter's, and the sink cannot tell.
