# A node with a wrong clock emptied a table's history

**Found by** the history check, on its first run with a node whose clock was 30 s ahead. `HistoryIsKeptByTime` failed: a
snapshot that was to stay for 20 s had gone after 13. Until then the check had excused any error of a node's clock.

**Cause.** A commit took its time from the node that made it, and snapshots expire by the difference between such times.
One commit from a clock 7 hours ahead would expire all of a table's history, and its followers would have to start
afresh. A table's times never go back, so the following commits would also carry that future time. A clock that was
behind made a quiet table's last snapshot look long replaced.

**Fix.** The `Date` of the last listing, and the time that has passed since on the monotonic clock, bound what the store's
clock shows. A commit's time is the node's own, moved into those bounds. A right clock is inside them already, so its
times keep their milliseconds. K13's rule for trash now uses the lower bound.

Bounding only the expiry was considered. It would have left the wrong times in the table, where time travel and
`stream-from-timestamp` read them.

**Test.** `test_wrong_clocks.py` runs real nodes ten minutes ahead and behind. Both cases failed before the fix.

**Cost.** None in requests. A wrong clock's commits can still be off by a second and one listing's delay. With a store
that sends no `Date`, the node's own clock decides.
