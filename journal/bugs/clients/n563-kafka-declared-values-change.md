# N563: The Kafka sink changed values that a JSON schema's type could not hold

**Found by** an independent model-run test of the clients and connectors.

An array in a `bytes` field was stored as null, and 9007199254740993 in a `double` field as another number. A map of pairs lost a repeated key's first value, and `-0.0` its sign.

**Cause.** [K104's check](k104-kafka-resets-and-declared-json.md) had no case for these.

**Fix.** The first three are refused, and a `double` follows the value rule of that type. The sign is put back, unless a transform has moved the field.
Declared text such as `00501` still becomes 501 in a number's column, as the value rules say of JSON.

**Tests.** In `SinkTest`, four cases of `aValueThatMisfitsItsRecordsOwnSchemaIsRefused` and `aDeclaredZeroKeepsItsSignAndADecimalMayBeANumber` failed before.
