# `accept-loss --restored` is gone, and which of its guards stay

**Problem.** A backup used to be put back under its own prefix, and then fenced by `accept-loss --restored`. Each act of an overlooked node needed a guard of its own, and each
guard left a hole. The last was a deletion that had already been sent. `restore` now makes a cluster under a prefix that no old node knows.

**What went.** The flag's handling, bars that told of a restore, the rule that children below a restore's time were undone, and the judging of trash in logs that were not short.
The flag itself is hidden and only refuses, since whoever gives it has just put a backup in place, and must be told not to start nodes on it. Format 2's `restore` bars are still read, and a plain run finishes them.

**What stayed, and why.** Plain `accept-loss` still works in place, since a copy of the whole cluster is too much to ask for one lost object. Stores also lose objects, and people wind buckets back, unasked.

| guard | still needed for |
| --- | --- |
| hashes in tokens, origins in tickets, permits | a history that was undone and that nobody noticed |
| leaps of positions, epochs, tokens and generations | an accepted loss, even after an earlier one was lost |
| the check of a child's ancestors | a log that lost its split |

**Why `accept-loss` does not itself refuse a wound-back bucket.** It shows only as logs that end too soon, exactly as lost objects do. Counting short shards would be a guess. So nodes refuse both, and they and the
command name `restore` for that case.

**What became of the open faults.**

| fault | now |
| --- | --- |
| a paused node's deletions | They cannot reach a restored cluster, and [`accept-loss` settles them](a-trash-list-has-one-fate.md) |
| a ticket without an origin | A restored table has a new id, and an accepted loss renumbers generations |
| a bucket that is added again | A restored cluster has a new identity, and refuses the old one's buckets |
| a lost empty tablet | [It counts as a loss](../../bugs/repair/accept-loss-left-positions-free.md) |
| two paused nodes and a split | A split stands if any trace of it is left. The fault needs every trace to be lost, two writes to land again, and the parent's bucket to be down |
| one original bucket and a current copy of another | Nothing stored tells that from a bucket that was moved |

The last two are assumptions in the guarantees, as is a ticket without an origin in a bucket that was wound back unnoticed. Never passing over a parent whose bucket is down would close the
first, but one bucket's outage would then stop shards in the others. Their tests stay as expected failures, to show where the assumptions begin.
