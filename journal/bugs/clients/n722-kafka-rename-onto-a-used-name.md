# N722, N723, N791: Behind a rename, the Kafka sink turned a real 0 into null, or stopped a task that 0.3.0 ran

**Found by** an independent model-run test of the fix of [N691](n691-kafka-transforms-put-defaults-in.md), on a real worker. No release has either.

**How it showed.** With `exclude=fee` and `renames=fee_v2:fee`, the new `fee` took the old one's null (N722). With a plain rename, a real default was refused because another field was null (N723).

**Cause.** The sink looked for a value's original under its new name.

**Fix.** It moves the original payload as `ReplaceField` does. Behind a predicate it cannot tell whether the rename ran, so a new name has no original, and a default there is refused if the record has a null.

**Tests.** In `SinkTest`: `aFieldThatIsRenamedOntoAnotherDoesNotTakeItsNull`, `aNullFollowsItsRenamedField`, `aNullFollowsFieldsThatSwapNames` and `aDefaultIsRefusedIfAPredicateDecidesWhoseItIs`.
`aRenamedDefaultIsRefusedIfATransformMayHavePutItIn` now has a predicate, since a plain rename is stored rightly.

**Since.** Another maker's transform could still move a field onto a used name unseen. The fix of [N721](n721-kafka-null-behind-timestampconverter.md) replaced this one and its tests, and covers that.
So it does N791, which a later such test found: behind a predicate, this fix refused records that the rename had never touched.
