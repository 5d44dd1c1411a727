# N875: A reset doubled rows on a Kafka mirror that renames the topic, and does after a move back

**Found by** an independent model-run test of the Kafka sink's last fixes, on real brokers and workers. It is a rest of [N693](n693-kafka-reset-on-a-quiet-mirror.md), and is partly open.

**Cause.** The start was noted only if the table had a stream of the same topic's name. MirrorMaker calls its copy `a.clicks`.

**Fix.** It is also noted whenever the commit comes from another cluster. A reset then stops the task, and the offset that is set in answer replaces the note and leaves no gap.

**Test.** `SinkTest.aResetOnAMirrorThatRenamesTheTopicStopsEveryTaskUntilTheOffsetIsSet` failed before.

**Open.** An offset that is set by hand, on a mirror that renames the topic or after a move back, looks like an operator's skip, which a reset must fill.
Treating every skip as a move would keep those records out for good, so it was not tried. The manual and the errors say not to reset after a move.
`aResetDoublesNothingOnAMirrorThatRenamesTheTopicAndHasItsOffsetSetByHand` and `aResetDoublesNothingAfterAMoveBackFromAMirror` are expected to fail.
