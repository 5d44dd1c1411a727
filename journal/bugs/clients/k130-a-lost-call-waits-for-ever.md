# K130: a call that a live node lost waited for ever

**Found by** reading, after [a benchmark's set-up hung](../testing/a-set-up-that-never-ended.md). **That hang is still unexplained,** and no node has been seen to lose a call.

**Cause.** Only the node kept deadlines. A client watched the connection, which stays sound while pings are answered.

**Fix.** In both clients, and so between nodes, a call that outlasts 120 s of answered pings, beyond its own wait, is cancelled and answered `unavailable`.
The node's own deadline gives that answer, so the routers already send the call again. The connection is kept.

| considered | why not |
| --- | --- |
| A timer on each attempt in `Dispatcher` | It cannot see credit or the socket's queue. On a narrow link it would send large batches again and again |
| Closing the connection | Every other call on it would be sent again too |

**A wrong guess.** I took 30 s for a bound on an ask. A node holds an ask for as long as its stream's earlier ones are being granted, so each grant restarts the count of those that wait.

**Tests.** `LinksTest.aCallThatALiveNodeHasLost…` and its twin in `test_connection.py` failed before. The first replaces a test that wanted such a call to wait ten minutes,
and still requires that the connection stays. `anAppendIsNotLostWhileThoseBeforeItAreBeingGranted` holds the exception, in Java only.

**A lost ask** at first went unnoticed while other streams of its connection kept getting credit. Now only its own stream's grants restart its count, as they do the node's deadline.
`aLostAskEndsWhileAnotherStreamGetsCredit` and its twin in Python failed before. What a client asks before it admits a node is bounded by the wait for the hello.

**Cost.** One more pass over a connection's calls each second, while one of them is over a second old.
