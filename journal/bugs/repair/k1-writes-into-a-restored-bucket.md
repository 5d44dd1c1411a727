# K1: an owner acknowledged appends into a bucket that was restored under it

Reasoned in [short-logs.md](../../decisions/log/short-logs.md), and reproduced by an independent model-run test of the operator's tools.

**How it showed.** One to three appends were acknowledged after the log was put back, and were lost.

**Cause.** The owner read its log back only once a second, and went on if that read failed or was slow.

**Fix.** Every write reads [the ends](bar-passes-for-own-object.md) of the two objects before it, and counts only once both are seen. One is not enough:

1. The read beside write p finds p - 1.
2. The bucket is put back.
3. Write p lands, so the read beside p + 1 finds p.

Write p was sent before the restore, and is lost like any earlier one. Reading after each write would need only one object, but would add a
round trip to every append. A write that took over a second reads again. Once a second an older object is read too, for a restore that
deletes what it listed some time ago.

A handover's claim is written without the reads: it acknowledges nothing, and the successor lists the log itself.

**What went wrong.** With reads beside handovers too, `LoadedPlacementTest` saw one shard move in a cluster that is too small. The same test fails
without this change under one of three other seeds of the simulated world, so it seems to depend on the layout that the cluster starts with. It passes
as the code stands, and that weakness is not mended.

**Test.** `test_restore.py`. The script now passes.

**Cost.** Two small reads for each log write, which is 16% on top of its price on S3. An append waits for the slowest of the three
requests, and a bucket that takes writes but fails reads now holds up its logs.
