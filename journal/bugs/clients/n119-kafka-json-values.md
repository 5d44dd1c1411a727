# N119: The Kafka sink stored JSON's Base64 undecoded, and long numbers with other digits

An independent model-run test of the connectors sent the same lines through Kafka and a POST. The wrapped integers of K104 have the same cause.

**Cause.** The sink applied the rules for Java objects to what Kafka's converter had made: text, doubles and longs.

**Fix.** For a record without a schema, the sink reads the record's bytes again and puts each number's own digits back. It finds a number that a transform has moved by its converted value,
and refuses the record if two different numbers share that. Text for a `binary` column is Base64.

**Rejected.** Refusing doubles of over 15 digits misses `1.00000000000000000001`, which arrives as 1.0, and every wrapped integer.

**Test.** `JsonValuesTest` sends 29 values to 13 types both ways, and requires the same rows and refusals. It failed for every type before the fix.

**Cost.** Such a record is parsed twice, which was not measured. A member that appears twice is now refused.

The rest of K104 has [its own entry](k104-kafka-resets-and-declared-json.md).
