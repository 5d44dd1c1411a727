# N331: A handler's `StopIteration` still dropped one row

**Found by** an independent model-run test of [N273's fix](n273-stop-iteration-drops-a-row.md). Five of 300 jobs committed one row too few.

**Cause.** We had assumed that a generator turns every `StopIteration` into an error. Python 3.13 leaves some backward jumps outside that guard, and runs signal handlers at just those. The look-ahead ended there with a row in its hand. N273's test raised only at the starts of lines.

**Fix.** That loop has no condition, so its jump is guarded. It costs nothing.

**Test.** `test_stop_iteration.py` raises at every backward jump, and failed first.
