# The Kafka sink ships a converter, and no longer changes the worker

**The problem.** The sink used reflection for six things, and two of them changed the worker: it put its own converter into a final field, and added a proxy to the error reporters. Any release of Connect could undo either.
It also took Avro's defaults for values, though Confluent's converter puts them in place of nulls unless it is told not to.

**Chosen.**

| reflection gave | now |
| --- | --- |
| The converter, to stand before it | `ExactJsonConverter` is a plugin that the connector names |
| What converters and transforms refuse | Not needed, since [no reset stores dead letters](kafka-progress-lives-in-tidewater.md) |
| `auto.offset.reset` | Not needed, since every jump is checked |
| `enable.auto.commit` | Its commits lack the sink's signature, and stop the next task. No row depends on them |
| The id by which the consumer fetches a topic | Stays, and only reads |
| A record's leader epoch and bytes | Stays, through public methods |

No converter can give the last two: it gets only a topic's name, headers and bytes. A second consumer could, but would fetch every record twice.

A connector that keeps another converter is stopped at the first record that may have been changed: JSON with `-0.0` or with a null that has a default, or any other format's optional field that equals its default.
That is a stop and not a dead letter, because the record is good and the connector's settings are not.

| the other way | why not |
| --- | --- |
| Refuse every connector that names no converter that keeps nulls | Most schemas have no optional field with a default, and those connectors ran well |
| Keep the swap for 0.4's connectors | The reflection would stay for ever. The stop loses nothing, and its cure is one setting |

**Cost.** A sink cannot see the worker's own converter. So JSON that gets a schema without an envelope stops the task until the connector names its converter, even if that is only `StringConverter` behind `HoistField`.
Confluent's converter was not run. Its setting's name is from its pull request 2326.
