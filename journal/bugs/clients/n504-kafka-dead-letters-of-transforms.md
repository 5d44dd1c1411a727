# N504: A reset does not store dead letters that a transform refused

**Found by** an independent model-run test of the connectors' fixes.

A wrong `Cast` sends a record to the dead-letter topic. The transform is removed and the offsets are reset, but the record stays out.

**Cause.** The record never reaches the sink, so it leaves no gap in a cursor.

**Open.** No code was tried. To the sink, its offset looks like a transaction's marker or a filtered record. Gaps for all of those would [use up the room](../../decisions/clients/kafka-cursors-keep-gaps.md) that the sink's own refusals need.
The record is still in the dead-letter topic, and can be sent again.

**Test.** `SinkTest.aResetStoresADeadLetterOfATransform` is expected to fail.
