# The Kafka sink reads five things from the worker's private fields

[A later decision](kafka-ships-a-converter.md) replaces part of this.

**The problem.** Five bugs had one cause: Connect knows the answer, and its API does not tell a sink. Each guess from the records was wrong for some input.

| what | for |
| --- | --- |
| The id by which the consumer fetches a topic | [K102](../../bugs/clients/k102-kafka-old-topic-id.md) |
| The consumer's `auto.offset.reset` | [N567](../../bugs/clients/n567-kafka-latest-after-retention.md) |
| Whether the converter replaces nulls, and [the converter itself](kafka-transforms-get-no-defaults.md) | [N502](../../bugs/clients/n502-kafka-good-defaults-refused.md) |
| Whether the consumer commits by itself | [N821](../../bugs/clients/n821-kafka-automatic-commits.md) |
| Each record that a converter or a transform refuses, through one more error reporter | [N504](../../bugs/clients/n504-kafka-dead-letters-of-transforms.md) |

**Chosen.** `ConnectInternals` finds them by reflection. `test_kafka.py` checks the id, the converter and the refusals on Connect 4.4, and `ConnectLoopTest` the last on 3.9.

**Cost.** Another release may rename a field. The sink then goes on as it did before: it trusts the brokers' ids, watches for jumps, refuses a null that has a default, and notes no gap. It warns of the first and the last.
