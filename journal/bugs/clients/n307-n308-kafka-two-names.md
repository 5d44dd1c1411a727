# N307, N308: The Kafka sink mixed up similar names, and refused one number under two names

An independent model-run test of the connectors found both in the fix of [N120](n120-n221-kafka-former-names.md).

**N307.** With the columns `t` and `"t "`, the first one's value went to the second, since the sink kept one column for each stripped name. It now tries the exact name first.

**N308.** A record may carry a renamed column's value under both names. JSON numbers were compared by identity, so those records were refused. They are now compared by value.

**Tests.** In `SinkTest`, `namesThatDifferByABlankKeepTheirOwnValues` and `oneNumberMayComeUnderBothNamesOfARenamedColumn` failed before.
