# Nodes that were stopped one just after another left no sign of how long a log was

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Three nodes got SIGTERM 150 ms apart, as from a shell loop. The store then lost 16 objects of one log, all over 8 s old at the stop. `verify` called it sound,
`accept-loss` found nothing, and the cluster served 670 of 720 acknowledged rows as healthy. With the signals sent together, or with `kill -9`, the shard was refused and named.

**Cause.** A leaving node stored marks only for the shards that it still had. One that it had handed over was not among them, and the node that was to take it stopped first. Both deleted their heartbeats.

**Fix.** A stopping node stores a mark for each shard as it lets go of it, and waits for those marks, for at most a failure timeout (`Parting`).

**Rejected.** Marking every shard that the run had ever served, as the finder proposed, or every shard that any node lets go of. A node that wakes after a restore drops its shards too, and its marks would then shut sound logs.

**A wrong first version** gave its growing list of marks to `Futures.all`, which joined one that was added later, and so blocked its thread. It showed as a run of 1,000 new seeds that never ended, which we took
for a crowded machine for a quarter of an hour. `Futures.all` now copies its list, and `FuturesTest` failed before that.

**Test.** `LostLogTest.soDoStopsThatFollowEachOtherClosely` failed for four of its ten gaps.

**Cost.** A planned stop makes up to nine more requests for each shard that it hands over.
