# A version that expired during a request was taken for damage

**Found by** a history check that failed once in CI, whose output was cut before the failed check's name. Four crowded copies of that suite then failed twice, both on
`FailuresAreExplicit`. A pinned scan got `corrupt` after 14 s, and a pinned look-up got a 500 after 12 s. Each said that a metadata file was missing.
The first fits what is left of CI's output, which lists no `internal` outcome. That CI met the same cannot be known.

**Cause.** A node asks for the table's current version, and then reads it. If it stands still in between for longer than `retention`, the version may have gone. A plain look-up and a scan's
files allowed for that. Two reads did not:

| read | what it did |
| --- | --- |
| a pinned name that was the current version | It failed as damage |
| a segment of the history, in any look-up | It was taken for lost, so the history was served cut short, and a follower would have been told to start again. This was found by reading, and no run showed it |

With the default of an hour that takes a long pause. The check sets 8 s, and that suite gives one node 1 s.

**Fix.** `Expiry.outlast` starts a request again when an object is first missed. It is lost only if a look-up made after that still leads to it. The catalog's own loop became this one.

**Test.** `ExpiredVersionTest` has the store miss each kind of object once.

`table_stats` had the same fault, found by reading each new use of the lake. It now confirms its ownership after a failure, and starts again if the version has changed.
`StatsTest.aVersionThatGoesWhileItsOwnerStandsStillIsNoDamage` got `corrupt` before.

**Wrong guesses.** The failed run was 104 s longer than ours, which suggested a wait that ran out. But it had also made a quarter more commits and counts, so its load had simply lasted longer.
Ten copies at once were too crowded to show this fault, and showed [another](../shard/retried-opens-never-finished.md). Two runs of 300 s with a `retention` of 1 s showed neither.
`scripts/test` now ends with the names and evidence of what failed.
