Superseded by [one-connection.md](one-connection.md): keep-alives and pushed routes replaced doubt and its polls.

# How the clients retry, and how they find a new owner

*How does a client find a new owner?*

## The problem

A frozen owner breaks no connection, and a checkpoint's watch is meant to be silent for seconds, so silence alone says
nothing. Yet the client should be at the new owner the moment that there is one. Against that stand two budgets: a burst
of new clients may average four requests per tablet, of which routes, seal and watch take three, and 6,000 writers must
not turn one dead node into a storm.

## Options

Only the last was built. The others were set aside on arithmetic.

| Option | Why not |
| --- | --- |
| Time a request out after about a second, and refresh the routes | Two requests for each second of waiting, so the budget is gone after one. It also resends to a node that is only slow. |
| Send everything through any node, and let it forward | One more hop and copy for every row, and the client is still stuck when the forwarder is the one that froze. |
| Keep a routes poll open all the time | 8,000 requests parked at nodes, renewed for ever, for an event that is rare. |
| After 700 ms of silence keep the request open, and long-poll *another* node for a change of routes | Chosen. A healthy append never pays for it, a slow checkpoint pays one request, and the answer comes when the takeover starts. |

The poll lists every route that the client knows, not only those in doubt. With only the doubted ones, each further
silent request would have had to replace the poll, and cancelling an HTTP/1.1 request costs its connection.

Pauses belong to a node, not to a call. A job with five pipelined streams has dozens of calls waiting during a takeover,
and timers of their own would bring each back in a request of its own, out of order. In `RouterTest`, 300 appends made
over 3 s against a dead owner take fewer than ten requests, and reach the next owner as one.

## Measurements

2,000 new clients in one JVM each checkpoint a small table of their own, on `tidewater dev --blob-profile s3`. Requests
were counted in the transport. These are single runs on a 32-core machine with a load average of 70 to 120 from other
work, so the waits only show what the counts were measured under.

| Poll | Fault | Wait p50, p99 | Routes requests | Seals | Watches | Per checkpoint |
| --- | --- | --- | --- | --- | --- | --- |
| 3 s | none | 4.8 s, 7.0 s | 4,424 | 2,000 | 1,999 | 4.21 |
| 3 s | a node killed | 3.7 s, 4.9 s | 4,344 | 2,737 | 2,000 | 4.54 |
| 5 s | none | 1.6 s, 3.6 s | 3,172 | 2,000 | 1,999 | 3.59 |
| 5 s | a node frozen | 1.6 s, 3.2 s | 3,514 | 2,579 | 2,000 | 4.05 |

The rows do not compare the two polls, since the waits differ. The first does show that a 3 s poll breaks the budget on
a slow day, because a checkpoint that waits over 3.7 s needs a second one. 5 s moves that to 5.7 s. A burst whose typical
wait is over 5.7 s still exceeds four requests.

The price was paid when the polled node is frozen as well: the client reached a third node after 6.4 s instead of 4.4 s,
and the scenario's deadline was moved to match. A review took that for a regression. In a slow burst the silent call is a
watch, which is meant to wait, so the poll now moves on after 3.5 s only if some other call is still unanswered, and the
deadline is 4.4 s again. A lone watch at a frozen owner, with the polled node frozen too, still takes 6.4 s.

## What was wrong at first

- Every poll was followed by a pause, to stop two nodes that disagree from driving a tight loop. That included the very
  first request for routes, so a failure just after start-up waited for it. A scenario's deadline caught it. Now only
  polls that keep returning at once are spaced out, up to 1 s; with a cap of 0.5 s the disagreement scenario ran over
  its budget under one seed.
- A stream sent each new batch at once, on a new connection if the last was still busy. The scenarios counted retries
  and missed it; the bench found it. When nodes slowed, 6,000 jobs added 6,000 sockets a second, the nodes ran out of
  descriptors in about 3 s, and that kept them slow. Now a stream holds new batches while its oldest is 700 ms late.
  Holding every call for a late node would also have worked for jobs, but one stuck shard would then stall its
  neighbours, and two nodes could each hold a call that the other's late request waits for.
- All watches for one node shared a request. A response waits for its slowest call, and another tablet learns that it
  is published later than the home does, so it would have held up the receipt. Found by reading, not by measuring.

## Poison rows are found before they have an offset

The obvious handler lets the node refuse a batch, removes the row and sends the rest. With pipelining that is unsafe:

1. A (offset 0, 10 rows) and B (offset 10, 1 row) are sent. A copy of B is delayed in the network.
2. A is refused. The client sends A' (9 rows) at 0, and B at 9. The stream's next offset is 10.
3. The delayed copy of B arrives at offset 10, and is stored a second time.

Reopening the stream would fence the copy, but could also take the stream back from a successor. So both clients check
rows locally before they number them, and a refusal from a node ends the writer. Java runs the node's own validator.
Python repeats the checks with Arrow kernels, and halves a failing batch to find the rows: 100,000 flight records as
dicts took 91 ms of CPU to check and encode, and 13 took 0.2 ms.

## Transport

Java uses Netty's HTTP codec directly, on threads that all clients share, and each router runs on its transport's
thread. No other library was measured. 2,000 clients sending 2.8 kB appends cost 77 and 88 µs of process CPU a request
in two warm windows of 40,000, on JDK 17. A cold JDK 17 process took 1.35 s to its first reply on the loaded machine,
without a class cache.

Python speaks JSON, with rows as Base64, which costs a third more bytes and saves a compiled dependency. It appended
`flights-3m.parquet` in 4.5 s (1.3 s of CPU) and scanned it back, equal, in 1.1 s.
