# N345: The Kafka sink refuses nested bytes under both names of a renamed column

**Found by** an independent model-run test of the connectors' fixes.

A record has the same struct or list under both names. If that holds bytes, it is refused with "the name appears twice". Release 0.3.0 refuses the former name altogether.

**Cause.** [N308's fix](n307-n308-kafka-two-names.md) covers numbers. `Objects.deepEquals` still compares byte arrays inside maps and lists by identity.

**Fix.** `FormerNames` compares lists and maps member by member.

**Tests.** `SinkTest.oneStructWithBytesMayComeUnderBothNamesOfARenamedColumn` failed before.
