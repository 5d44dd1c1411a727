Superseded by [one-connection.md](one-connection.md), which measures relaying again.

# One request for each job

*Should nodes forward appends?*

## The problem

A job's five streams lie on 2.6 nodes of 3 but on 4.7 of 30. So a node of a large cluster gets 9,400 requests a second for
the rows that 5,200 bring to a node of a small one. The fit of nodes' CPU gave 0.16 ms a request, and a burst's p99
followed the CPU that was left: about 3 core-seconds of passes over the busiest node's spare cores matched the runs on 3, 10
and 20 nodes. Forwarding had been rejected on arithmetic alone, which was too little for the
only change that could make a node's requests independent of the cluster's size.

## What was built

The code is commit 5f0eaee, which the next commit takes out.

- A job whose flush has small batches for four or more owners sends them all to one of those. It is the same one each time,
  picked by a hash of the stream, so that forwarding is spread as the streams are and the job notices when that node fails.
- The node gathers such appends for 40 ms and sends one request to each owner, with the router that it already had. That
  makes about 2,000 requests from jobs and 725 from peers, and 725 going out.
- It follows a change of owner by itself, and passes `busy` back at once. A batch that is refused, or late by 2.7 s, goes
  straight to its owner.

## Result

Thirty 4-core VMs at ten times the load, with 120 shards and a fixed heap. One run each, back to back on the same machines.

| | straight | forwarded |
| --- | --- | --- |
| cores of a node, mean / busiest | 3.09 / 3.5 | 2.74 / 3.2 |
| cores of a load machine | 4.4 | 2.7 |
| checkpoint p50 / p99 | 2.9 / 5.9 s | 2.4 / 5.8 s |
| the same, with three nodes killed | 3.2 / 7.5 s | 2.7 / 7.0 s |
| append p50 / p99 | 0.23 / 2.8 s | 0.38 / 6.0 s |
| times that a stream waited over 3 s; over 8 s, at least | 35,000; 5 | 270,000; 6,000 |
| longest write gap | 13.0 s | 16.6 s |

The counts of waits come from a capped sample. The straight run ended with 141 appends unfinished after a drain of 25 s.

An earlier pair, in which a few nodes could not get their logs to the store in time, had append p50s of 0.6 and 1.8 s.

## Why it lost

I expected 0.45 of a core and got 0.35, which was near enough. The wrong guess was that spare CPU would shorten the tail. It
shortened the median by a sixth, but every node is saturated in a burst either way, and the p99 is set by the slowest few.

The cost is in the design. An answer waits for the slowest of a job's owners, and each of those for the slowest of its shards,
so one slow node delays every stream of every job that touches it. The fall-back to straight requests cannot be quick, because
waits must [stretch when answers are slow](../shard/overload.md) or it would double the load on an overloaded cluster. Answering each call
as it finishes would remove the coupling, but needs a streaming protocol, and brings back one write to a socket for each append,
which is the largest part of a request's cost. At 300 nodes a gathered request would hold one append, and forwarding would only add work.

The history check also found that the first version could call a stored batch fenced: the forwarding node sent it twice, and
passed on the second copy's refusal. The node's older forwarding had [had the same fault](../testing/bugs-found.md#a-forwarded-append-was-refused-though-it-was-stored).

## What was kept

Two client faults showed up in these runs.

- **Polls grew with the cluster.** A job whose append was late sent all 120 routes to another node, and got them back when any
  shard moved. Reading and writing them was about 4% of the CPU in a burst. A poll now lists only the routes that its client has used.
- **A large stream could not catch up.** After a late answer a stream had one request of 8 MiB under way at a time, and the busiest
  table's 12 MB a second fell 53 s behind. The window is now 32 MiB while answers are late ([but not after `busy`](../shard/overload.md#5-a-full-node-read-each-writers-whole-window-again)), a backlog travels as one request so that it cannot
  overtake itself, and batches of 1 MiB or more are not held back. One such writer on the `s3-bad` profile, with its node paused
  for 4 s, on a busy machine, one run each:

| a batch every | append p50 before | after |
| --- | --- | --- |
| second | 2,069 ms | 1,029 ms |
| 50 ms | 8,774 ms | 675 ms |
