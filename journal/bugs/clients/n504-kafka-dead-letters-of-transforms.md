# N504: A reset does not store dead letters that a transform refused

**Found by** an independent model-run test of the connectors' fixes.

A wrong `Cast` sends a record to the dead-letter topic. The transform is removed and the offsets are reset, but the record stays out.

**Cause.** The record never reaches the sink, so it leaves no gap in a cursor.

**Fix.** The sink [joins the worker's error reporters](../../decisions/clients/kafka-sink-looks-into-the-worker.md), learns each such offset, and notes a gap as for a record without a table.

**Rejected.** A gap for every missing offset, or for those of a poll in which Connect counted a failure. Markers and filtered records would [use up the room](../../decisions/clients/kafka-cursors-keep-gaps.md).

**Tests.** `ConnectLoopTest.aResetStoresWhatATransformRefusedBeforeAndAfterRestarts` runs Connect's own loop. It replaces an expected failure that only hid a record from the sink, as a filter does.
`test_kafka.py::test_the_sink_sees_what_the_workers_converter_and_transforms_do` uses a wrong `Cast` on a real worker.

**Cost.** These refusals share a cursor's 200 gaps.
