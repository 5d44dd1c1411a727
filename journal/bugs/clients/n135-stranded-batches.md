# N135: A backlog of a million nearly empty rows hung a Python stream

**Found by** an independent model-run test of the clients.

**How it showed.** After a short pause of its node, a stream stored 1,000 of 1,250,000 rows, and `flush` never returned.

**Cause.** The function that wrote a joined batch's count of rows also held a limit that was meant for lengths of values. It raised after the batches had left the queue, so nothing sent or failed them.

**Fix.** The limit now stands with the lengths. In both clients, batches whose join fails are sent singly, and any other failure on the way out fails the batch and those behind it.

**Tests.** Three cases of `test_joining.py`, and `StreamWriterTest.aBatchThatCannotBeSentFailsWithThoseBehindIt`, all seen failing without the fix. No test makes Java's join fail. The finder's script passes.

**Cost.** None.
