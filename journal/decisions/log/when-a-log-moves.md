# When a log moves to another bucket

[Segments](segments.md) let a log change its bucket. This is about when it should.

## The rule

`BucketChoice` deals logs to the buckets in turn, by the number that already chose their first bucket. Adding a bucket then moves more logs than a
consistent hash would, but the spread is exactly even, and a move copies nothing. A log leaves a bucket whose writes take 500 ms for one that is under
that and four times as quick. It comes back after a rest, which doubles each time, because a narrow bucket looks well once its load has gone.

## Two wrong guesses

**That the store's measure of a bucket is enough.** It counts every write. In the simulator's stories where all buckets refuse packs, or one snapshot, the
bucket that had the log looked slow, and the others well. The log went from one to the next, each move gave up the upload, and the status named the move and
not the store's error. Now the log's own writes must be late too. So an idle log stays until it is written to, and so does one whose
writes are on time while its packs starve.

**That a small probe shows another bucket to be quick.** In `LoadedPlacementTest` an overloaded node's log writes queue, in every bucket, while its probes
pass. Its logs changed bucket every 3 to 6 s for a minute. Doubling the wait after each move had not stopped that. A move now needs two trial
writes of the log's own size, in the folder that it would go to, at least a second apart. The same test then had no move.

## Measured

`scripts/trouble bucket-narrow`, four nodes on two cores, one run on a crowded machine, with an eighth of the tables read back. The bucket carried
0.95 MB a second of its usual 4.03.

| tables whose log was there | before, with six nodes | now |
| --- | --- | --- |
| share of rows served | 0% | 100% |
| appends during the trouble: median, p99, longest | | 0.19, 3.6, 4.1 s |
| the four logs left after | never | 3 to 5 s |
| they came back | | 37 to 41 s later |

Checkpoints of tables whose *files* lie in that bucket still took 16 s. Files stay under the table's location, for stock readers.

In the simulator, a bucket that adds 2 s to every request is left after about 6 s: under 2 s to decide, one write, and one round of reads.
