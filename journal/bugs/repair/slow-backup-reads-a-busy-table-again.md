# A slow backup read a busy table of several tablets many times over

**Found by** `BackupTest.aTableThatIsPublishedManyTimesBetweenAnyTwoOfItsReadsDoesNotStarveABackup`, which once ran out of its 100 rounds. It is deterministic, but any change
to the code changes its draws. Over 16 seeds it took 32 to 173 rounds, and two took over 100.

**Cause.** The backup follows each tablet's log, to remember the merges that are retired after it has read the home. In that test each request takes a whole checkpoint, so the backup is always behind. When a
shard trims its log, the merges in between are gone, and the pair of readings is wasted. With four shards, each trimming every 45 rounds, most pairs of 18 rounds met a trim.

**Fix.** Each reading is now tried with the next, and not only the first with the second and the third with the fourth. Only every other pair counts towards calling a misfit damage.
The first reading is also tried by itself, since a seal comes well before its version. Where that fits, the logs are read once and not three times.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rounds before | 72 | 36 | 32 | 59 | 40 | 72 | 127 | 173 | 56 |
| each with the next | 72 | 36 | 32 | 59 | 40 | 48 | 98 | 61 | 56 |
| and the first by itself | 72 | 36 | 18 | 59 | 20 | 20 | 46 | 20 | 56 |

The most over all 16 seeds is now 95. That test may no longer reach a second reading, so `aBusyTableWhoseHomeIsReadLastDoesNotStarveABackup` forces one, and catches the mutations B01 and B02.

**What is left.** That shortens the tail and does not remove it. A reader that holds back no deletion cannot have a log that is gone, and it cannot use a later base table, which may hold rows beyond the offsets that it has.
