# N584: A rolling upgrade lost acknowledged rows, since 0.3 and 0.4 replayed one log differently

**Found by** an independent model-run test of the operator's tools. No release had it.

**How it showed.** A table had the columns `city` and `"city "`. One was dropped while a stream was open, and a node of the other release then took the shard. Of 60 acknowledged rows 10 were left, and `verify` found nothing.

**Cause.** A replay asks whether a batch's schema has a dropped column whose name another has taken. The fix of [N205](n205-name-with-a-blank.md) changed that answer, and so the stored format, with no level.
Each release then refused at replay some batches that the other had stored.

**Fix.** A replay judges as 0.3 does, for good: `SchemaHistory.replacedNameInALog`. The better rule applies before a batch is logged.
A batch that only the old rule would refuse is moved to the newest schema, so N205 stays fixed. If the drop overtakes it on its way to the log, its writer is told to retry.
A batch that only the new rule refuses is refused, unless it is a repeat.

Every other change to the replay in `shard/state` since 0.3.0 was read again, and no second such case was found.

**Rejected.** Refusing only what both rules refuse would store batches that 0.3 had logged and refused. A flag on the record would be exact, but only from level 4 on.

**Cost.** Such a writer's batches are decoded and encoded once more until it is opened again. A batch that was on its way as the rename was logged can still be stored, as on 0.3.

**Tests.** `test_both_releases_replay_a_writer_alike_after_one_of_two_like_names_is_dropped` lost three of four rows in each direction before. `FormerNamesTest` has both sides of the new rule. The retry has no test.
`test_drawn_replays.py` guards the whole kind: each release writes a log of drawn changes and writes, many of them refused, and the other must replay it to the same state. It fails in both directions with this bug put back.
