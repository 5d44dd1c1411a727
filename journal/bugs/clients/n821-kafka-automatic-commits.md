# N821, N753: With `consumer.enable.auto.commit=true`, the Kafka sink lost rows in a kill

**Found by** an independent model-run test of the connectors, by reading. It was then shown on a real broker and worker: 10 of 30 rows were missing. Another such test showed it at the same time, as N753.

**Cause.** The consumer commits what it has fetched, whether or not the sink has stored it. Such a commit has no metadata, so the next task takes it for an operator's skip.

**Fix.** A task [reads the setting from its consumer](../../decisions/clients/kafka-sink-looks-into-the-worker.md), and refuses to start. The error names the connector's setting that overrides the worker's.

**Rejected.** Going back to the tables' cursors after such a commit, which would undo every real skip. And switching the consumer's commits off in its private state, which differs by release and protocol.

**Test.** `test_kafka.py::test_the_sink_sees_what_the_workers_converter_and_transforms_do`. An independent review took the refusal out, and the test failed at its wait for it.

**Cost.** Such a connector ran under 0.3.0, and now needs one more line. Connect's own default is off.
