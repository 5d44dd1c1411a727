# N303: The Kafka sink discarded the values of a column that took a dropped column's name

An independent model-run test of the connectors found it. The fix of [N120](n120-n221-kafka-former-names.md) caused it, so no release had it.

**Cause.** The sink looked at the table again only when a record did not fit. A field that it left out always fitted.

**Fix.** Before it sends rows that used a former name, it reads the table. If that name has passed to another column, it reads those records again.

**Test.** `SinkTest.aFormerNameGoesToTheColumnThatTakesIt` failed before, for a drop and for a rename.

[N341's fix](n341-kafka-name-taken-after-a-rename.md) has since widened this check to all names.
