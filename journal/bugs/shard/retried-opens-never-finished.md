# On a slow cluster, an open that was sent again and again never finished

**Found by** ten copies of the history check at once on 20 cores. Three failed `EverythingFinishes`, each on an `open_stream`. One stream's open
had no answer for 200 s, the last 120 of them with no fault on, while all else finished. In the other two runs' records the twelve longest calls were all opens.

**Cause.** A stream's opens go one at a time, and one that names no writer takes two log writes. Each copy took a turn of its own, and an
abandoned one still took one write. Once copies came faster than turns, each reached its turn after its 30 s were up, and was turned away. The client, and the nodes
that forward for it, then sent more.

**Fix.** Copies of a waiting open share its turn, which goes ahead while any of their callers is there. An open whose callers have all gone takes no write.
The queue is now no longer than the number of different writers.

Letting a copy share a turn that has begun was rejected: its answer would rest on a write sent before it arrived (rule R6).

**Test.** `LateOpenTest.opensThatPiledUpAsCopiesOrWereAbandonedDoNotTakeAWriteEach`. A hundred copies took 202 writes, and a hundred abandoned opens 102.
