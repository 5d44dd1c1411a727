# A long sweep was reported as stalled

Found by an independent model-run test of the operator's tools.

**How it showed.** After a plain restart of a node whose shard had 3,000 tables, on the `s3` profile, `status` was `unhealthy` for a while: "the upkeep of shard 000 has made no progress".
The node was listing folders for orphans all that time.

**Cause.** A round of a chore was watched as one piece of work, which never reported progress. A sweep lists four folders at a time, and that takes over 30 s at this size.
Emptying the trash of many dropped tables is as slow.

**Fix.** Each folder and each trash list that is done counts as progress. After a failure only the steps beyond the longest failed round count, or a sweep that always fails at its tenth folder would never show.

**Test.** `StallTest.aLongSweepIsNoStallWhileItGetsOn`. Its first form let one held request go each second, and failed with the fix too, probably because that was an attempt which the node had given up.

## After an outage

The first fix counted no step at all in a round that followed a failure. An independent model-run test of it saw `status` stay `unhealthy` for 40 s after an outage of the store, while the sweep got on.
`aLongSweepAfterAnOutageIsNoStallOnceItGetsFurtherThanBefore` fails on that form, and `aSweepThatAlwaysFailsAtTheSameFolder` holds the other side.
