# N691: Behind `Flatten` or `InsertField`, the Kafka sink stored a null as its field's default

**Found by** an independent model-run test of the connectors' fixes, on a real worker.

**Cause.** Kafka's transforms put defaults in, as its converter does. The sink checked nothing once the connector had told the converter to keep nulls, which its own error advised.
With the worker's converter, the fix of [N502](n502-kafka-good-defaults-refused.md) let any other field that was at its default switch the check off. No release has that half.

**Fix.** The sink reads the connector's list of transforms. It checks nothing only if the converter and every transform keep nulls.
Otherwise it moves the original payload as `ExtractField` and `Flatten` do, and restores each null in its place. A default whose place it cannot find is refused if the record has such a null.

**Rejected.** Accepting the defaults that the bytes really hold: with `a` null and `b` 7, and a default of 7 for both, two sevens pass.

**Tests.** In `SinkTest`, `aNullStaysBehindFlatten`, `aNullStaysBehindExtractFieldAndInsertField` and `aRenamedDefaultIsRefusedIfATransformMayHavePutItIn` run Kafka's own transforms.

**Cost.** More refusals where a field is renamed and some transform lacks `replace.null.with.default=false`. Beside `Flatten`, which has no such setting, only asking for defaults avoids them.
Another maker's transform is believed if it has that line. Formats other than JSON are not checked.
Since [N722 and N723](n722-kafka-rename-onto-a-used-name.md), the sink followed a plain rename too. The fix of [N721](n721-kafka-null-behind-timestampconverter.md) replaced all this, and these tests.
