# One slow listing let a wrong clock through

**Found by** reading `HistoryIsKeptByTime` against the code. No run showed it: in ten crowded runs with a clock 30 s ahead, no snapshot was seen before its own time.

**Cause.** [A commit's time](../table/wrong-clock-empties-history.md) is kept within what the last listing's `Date` allows, which is wider by as long as that listing
took, its time in the queue included. After a listing of 10 s, a node that was ahead could date a commit 10 s ahead, and expire history as much too soon.

**Fix.** Each answer narrows what the earlier ones showed. The bounds widen by a thousandth of the time that passes, for drift. An answer outside them replaces them.

**Test.** `StoreClockTest`, which is of the new class, and so never ran against the old one.
