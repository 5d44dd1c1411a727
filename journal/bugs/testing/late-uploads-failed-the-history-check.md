# The history check wanted uploads deleted that the guarantees let stay

**Found by** the three suites at once on three cores. Parts 1 and 2 failed `OnlyLiveDataRemains`, on two packs and on one. Two had been stored 13 s after the killed store
came back, and the third 3 s after its log had left that bucket. The store kept no account of its requests, so that they came after their sweep was inferred.

**Cause.** An upload that lands after the last sweep for it stays. By default that takes a delay of minutes. The check shortens the waiting periods to 0.7 and 2 s, and holds requests
for up to 15 s. Its README warned of that for other clusters, and `check-local` itself did not allow for it. The simulator does, in `Stragglers`.

**Fix.** The blob service can log its listings, deletions and writes. The check lets an object stay only if that trail shows it written after its own deletion, after a listing of that one upload,
or after the listing by which its table's folder was emptied. The report counts them. Every other object must go in the same time as before.

| option | why not |
| --- | --- |
| waiting periods longer than the faults | Deletion would no longer race with readers, which found [a real fault](../server/expired-version-taken-for-damage.md) |
| nodes that look again and again for packs that they do not hold | More listings for every shard, and a new way to delete rows, to save a little storage after a delay of minutes |

**Test.** `test_late_writes.py`.
