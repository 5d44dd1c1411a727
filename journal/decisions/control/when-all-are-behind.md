# When every node is behind: do nothing twice, and put off what nobody waits for

*After a restart of every node, the cores were full for 15 s. How much of that work was needed?*

## The problem

[The last round](a-quicker-cold-restart.md) left `cold-restart` with a gap of 17 to 21 s beyond the outage, against an aim of 10 s. One node with a sixth of the load needed only 8 to 12 s,
so the rest had to come from having three nodes, or from size. The same waste showed when all nodes crawl, and in a flood.

## How it was measured

I had four cores on a crowded machine. Three real nodes of one core each spend most of a restart compiling, so they could show counts and shares, and no gain in seconds.
The figures below are from the simulator's `KnownStarvationTest` on seed 1, with its CPU added up by kind. They move by about a tenth when any change shifts the draws.

The sum was measured once at full size, with a host that withheld one core, and with the same day's cheaper appends and passes. **The gap beyond the outage was 10.6 s,** which still misses the aim.
The nodes were up after 4.0 to 4.5 s, and then full for 7 s. The tests of the store took 1.3 to 1.4 s, joining 0.7 to 0.9 and the rest of the replay 1.0 to 1.5.

## What was wasted

| waste | how it showed | change |
| --- | --- | --- |
| Every job shook hands with every node, and then wrote to all three for good | 1,000 clients held 3,000 sockets | A job's questions about the routes had kept its other dials open. It now gives them up at its first greeting |
| A restarted node began with the newest handshakes, which are second and third dials | By reading. The wait for the replay made the queue count as long | That wait no longer counts |
| Every job dialled a spare as soon as it had an answer | A trace of dials in the simulator | Time without a connection does not count towards a spare |
| Jobs pinged late nodes, left them for other late nodes, and got a keep-alive every 300 ms | A third of a crawling node's time went on frames and packets | The frame `patience` |
| The standby read on, and read again whenever an owner seemed late | A starved node fetched about as many bytes as it stored | It pauses while its node is behind |
| Packs fell due in the middle of it | Two fifths of the workers' time in a real restart | They wait for up to three quarters of `pack-interval`, while memory is under half full |
| Each answered append walked every table that waited for request memory, under one lock | A stall in a starved full-size run named that memory. 10,000 asks took 2.5 s alone with the quick compiler, and 1.2 s with both | A look ends after 64 that do not fit: 0.14 and 0.17 s |
| The largest batches fit last, so the heaviest streams waited for everybody's backlog | By reading the same code | A stream's first batch may overdraw by a quarter |
| The replay began only once the node had joined and heard of every peer | 0.8 to 1.1 s between the first heartbeat request and the first takeover, in real restarts | It begins as soon as the node has read its last heartbeat. Not timed alone |
| Every status searched every waiting tablet | 5% of the loop in a real restart | Once a second |

The walk of waiting tables appears only at full size. A small run has four times as much request memory for each row.

## What each gained

| change, each added to those above | all crawl: served | all restart: append p99, s | flood into most tables: others' p99, s |
| --- | --- | --- | --- |
| none | about 0.3 | 8.5 | about 10 |
| one connection for each job | 0.30 | 8.5, and the burst 12 in place of 22 | 10.5 |
| packs and the standby wait while tasks queue | 0.39 | not run | not run |
| patience | 0.42 | 5.3 | not run |
| a starved node counts as behind too | 0.48 | 5.4 | 5.7 |
| no reading for an owner that only seems late | 0.60 | not run | 5.3 |
| bounds on the pauses, and patience that grows | 0.52 to 0.58 | 6.4 to 6.9 | not run |
| **as kept,** beside other work on appends and relays | 0.63, and 0.65 on seed 2 | 5.06 | not run |

The tests ask for 0.6, 5 s and 2 s. So the crawl is now an ordinary test in `CascadeTest`, with little margin, and **the other two stay expected failures.** So does the recovery after a third of the nodes restart, which takes 26 to 65 s against 40.

## Patience

A job cannot tell one late node from a late cluster, but a node can, from its peers' statuses. When it and most others have been behind for 1.6 s, it tells its clients not to judge it for 3 s.
That rises to 8 s with its own allowance for its peers' silence, since a frozen node would not be replaced sooner. A node that is drained never asks, so its clients still leave it.

The price is that a node which freezes in such a time keeps its relayed clients for 3 to 8 s, and not 1 s. The 1.6 s are there so that an ordinary burst does not set it off.
I also thought of letting a late node ask at once, and take it back if its peers prove prompt. That would cost a single slow node's clients a second, so it was not built.

## What did not help

| option | result |
| --- | --- |
| Six compiler threads, on one real node with four shared cores | Streams were back after 14.0 s against 13.1, with a start that a stall of the store had made 2.4 s slower. The quick compiler was not the bottleneck, and used the same 3.8 core-seconds |
| The same with `-XX:+AOTCompileEagerly` | 23.2 s. The quick compiler used 9.9 core-seconds |
| Answering a long queue of handshakes in random order, so that two nodes seldom sign for one job | Worse in the simulator: 8.6 s against 6.4 and 6.8. Arrival order already puts each job's first dial first |
| Packs wait only until memory is three eighths full | 0.53 against 0.57 |
| Patience at once from a node that is starved | 0.63 and 0.66, against 0.63 and 0.65 |
| The window for floods, even when most tables are busy | Others' p99 was 7.7 s against 5.3 |

## A kill in a burst, again

I profiled three real nodes in a calm burst and in one with a kill, at an eighth of the load. The socket, protocol, worker and commit threads took 677 samples in the first, and 660 in the second on two nodes.
Code fell back from the optimizing compiler 177 times against 67, but the interpreted share did not rise. So a takeover adds no work worth removing, as [the earlier entry](a-kill-is-short-of-cores.md) found. Only a cheaper checkpoint helps.
At full size `dense-kill` had a p99 of 1.9 s and a gap of 1.9 s, against aims of 1.5 and 1.2. With half as many logs it had 2.0 and 1.35 s. `slow-node` was not run again.

## What is left

- **The start,** at 4 to 4.5 s, is nearly half of the aim. The tests of the buckets are a chain of about twenty round trips. They make about a hundred writes, which are not hedged, so one restart in four meets a stall of 1 to 3 s on some node.
- **Fresh memory** cost an eighth of a real restart's CPU on this virtual machine. It could be touched while the cores idle during those tests.
- **A job that has left a late relay writes to both nodes for good.** After a third of the nodes restart, packets cost 60% more than before, which is why that cluster stays behind. The old relay should become the spare.
- **A flood's first half second** fills every connection's allowance, which is two seconds of a small node's work. No later rule can meet a p99 of 2 s.
- `all-crawl` and `overload-twice` were not run on real nodes with these changes.
