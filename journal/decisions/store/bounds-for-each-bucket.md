# What a node may send to a slow or silent bucket

## The problem

With one bucket of four not answering for 30 s, six small nodes opened 2,012 connections to it, where about 40 do in fair weather. Every attempt that times out
closes its connection, and log writes, read-backs, heartbeats and probes all skip the queue that bounds uploads. At 300 nodes that is a flood, at a store
that is trying to come back. Nothing bounded bytes either: the window counts requests, and 256 packs are 4 GiB.

## A silent bucket

| option | verdict |
| --- | --- |
| cap a bucket's open connections | Not built. Each timeout still opens a new one, and a burst needs 256 |
| a circuit breaker that fails requests at once | Not built. Callers then retry faster, and each has its own idea of patience |
| **hold attempts back, so that they look lost** | Chosen. No caller and no timeout changes |

After 1 s with no answer of any kind, a bucket gets six more attempts and then one every 2 s. Four of the six are kept for requests that skip the queue,
since otherwise uploads that hang in one folder would hold up an idle log. A refusal counts as an answer, as it costs no connection.

`bucket-down`, six nodes, one run each on a crowded machine. The second row also has this release's earlier work, and not yet its changes to logs, credit or placement.

| | connections opened | back after the outage, s | other tables' burst p99, s |
| --- | --- | --- | --- |
| the release | 2,012 | 9 | 2.5 |
| with the gate | **164** | 6 | 2.8 |

The price: a bucket that suddenly takes over 1 s for everything looks silent until its first answer, and requests beyond the budget wait for that.

## A narrow bucket

A link is shared by connection, so each pack under way takes as much of it as a log write. Uploads of 256 KiB or more now take turns by deadline once
the bucket's writes take 500 ms, and are held to 128 MiB always. The allowance follows what the bucket has lately taken, and not a fixed size, so that a bucket which is far
but wide is not starved. One more upload is let through every 2 s, or a few that hang would stop all packing.

I expected this to raise the share served in `bucket-narrow` towards the fifth of the bandwidth that is left. **By itself it did not:** 1% against 0%.
The bucket still carried only 1.6 MB a second, and my guess is that the logs' own objects, which grow with their backlog, used all of it. It stays as a bound
on bytes, and because a log that leaves needs its link to get through. Moving the log is the cure.

## Measuring a bucket

Logs move by `writeDelay`, the time spent waiting for writes over the number that succeeded, both fading in 2 s. A median of finished writes would not do:
on a narrow link only small writes finish, and on a dead one none.
