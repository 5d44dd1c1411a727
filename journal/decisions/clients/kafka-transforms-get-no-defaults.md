# The Kafka sink stands before the JSON converter, so that transforms have no defaults to put in

[A later decision](kafka-ships-a-converter.md) replaces part of this.

**The problem.** Kafka's converter and most transforms replace a null by its field's default, and the converter drops the sign of a zero. The sink sees a record only after them all.
Four fixes tried to find each value's original afterwards: [N502](../../bugs/clients/n502-kafka-good-defaults-refused.md), [N691](../../bugs/clients/n691-kafka-transforms-put-defaults-in.md), [N722 and N723](../../bugs/clients/n722-kafka-rename-onto-a-used-name.md). No list of transforms is complete.

**Chosen.** A task puts `ExactConverter` in the place of its own converter, if that reads JSON with a schema. A record with such a null or zero is spelt anew and converted again.
Its schema has no defaults, and those that are meant are written out. `-0.0` becomes `-1e-400`, which the converter rounds to -0.0. Whatever a transform then does, it does to the true values.

| way | why not |
| --- | --- |
| Run the transforms a second time | One that keeps state would answer differently |
| Build Connect's values from the JSON | It would repeat the converter, and could disagree with it |
| Refuse unless each step is told to keep nulls | `Flatten` has no such setting, and it stops connectors that ran well |

**Cost.** It sets a private final field of the task. Where that fails, or another class reads such JSON, the sink refuses those records until the connector says what becomes of nulls.
Each is converted twice, and any record with a default in its schema is parsed once more. A dead letter of the converter names `ExactConverter` as its class.
If the converter is told to keep nulls, a member that is left out is now null behind transforms too, as it was without them.
