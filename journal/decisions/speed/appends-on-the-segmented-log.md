# The append path with relays and standbys: fewer objects, and one node's highest rate

## The problem

Three nodes took 3.4 cores between bursts, against an aim of 1.8. One node should take 400,000 batches of one row a second, and 1.3 million rows in batches of 1,000.
**The first aim is missed, and the other two are not shown.**

## How it was measured

Three nodes shared `third`'s load, as deployed, with the load and the store on the same four cores of a crowded EPYC machine, under async-profiler and without start-up caches.
Figures are thousandths of a core, for all three. This was a poor instrument. Costs that do not grow with rows weigh three times too much, the cores were full, and the compiler took whatever a change freed,
so the total stayed at 2.45. Only stages can be compared.

| thread, before | | of which |
| --- | --- | --- |
| sockets | 720 | writing acknowledgements 150, relaying 150, checking rows 60 |
| the compilers | 460 | still 350 after 200 s |
| the store's client | 360 | about 0.6 ms a request, mostly whatever its size |
| the loop | 275 | applying and answering 75, admitting 35, ticks and pings 55, chores 22 |
| packs and passes | 200 | |
| encoding the log; the standby's decoding and applying | 40; 55 | |

`scripts/trouble small-batches` and `large-batches` were written for the highest rates. They go round the client's writer, which joins a backlog's batches.

## What each change gained

One pair of runs. Stages that nothing touched agree: the digest 49 and 46, encoding 32 and 33.

| commit | its stage | before | after |
| --- | --- | --- | --- |
| [holding acknowledgements](fewer-socket-writes.md) | their writes | 177 | 147 |
| Relay an append with less work | passing on; reading a frame | 73; 16 | 42; 7 |
| Keep tablets that only grow off the chores' agendas | agendas | 26 | 2 |
| Take an append to the log without futures, with the next two | admitting; applying and answering | 38; 80 | 30; 61 |
| Make no capturing lambda for an append or a future's step | native allocation, in all stages | 38 | 24 |
| Take more of an append's work off the loop | see below | | |

One node on **two** cores, with batches of one row, back to back, one run each:

| build | batches a second | the loop, µs each | collector, cores |
| --- | --- | --- | --- |
| with the first row only | 163,000 | 3.2 | 0.11 |
| with "Keep no object for a logged batch", and every row but the last | 222,000 | 2.2 | 0.09 |
| all | 217,000 | 2.0 | 0.08 |

An earlier pair on a busier machine, without and with the relay, logged-batch and futures changes, gave 176,000 and 161,000, with the collector at 0.09 and 0.04. So single runs differ by more than one change gains.
On four cores the old code took 209,000 to 351,000. The new code ran there only with [a leak](../../bugs/speed/a-list-that-was-never-cleared.md), at 231,000 to 282,000. At 2.0 µs the loop is full at 500,000.
What is left of it is cache misses on objects that another core made.

In batches of 1,000 rows, two cores took 465,000 rows a second, with the leak. Packs and passes were over a third of the node, and the whole way from the socket to the log about as much.

A shortened `dense` on a 32-core machine, alternating, with the leak and without the last row: 4.08, 3.54 and 3.44 cores before, and 3.42, 3.55 and 2.99 after. Only the last pair had a calm host.

**Against the release, no gain is seen.** The whole product, with all these changes and many others, took 3.57, 3.47 and 3.61 cores on a calm machine, and 7fb5a260 took 3.56, 3.15 and 3.14. The append p99 was 469 and 319 ms against 351 and 337. The cause was not isolated.

## Capturing lambdas are native calls

`-XX:PerMethodTrapLimit=0` [keeps compiled code through a burst](cold-jvm.md). It also makes every capturing lambda call `Unsafe.allocateInstance` natively, however hot the code. That was 74 thousandths with one-row batches,
and 9 with the usual limits, which took 193,000 batches a second against 161,000 in one noisy pair. `WatchedFuture` made up to three for each step. It and most of the append's way now use classes.

## Weighed, and not built

| idea | why not |
| --- | --- |
| Copy a batch once, into the log's buffer | I expected this to be the main gain. All the copies together were about 25 thousandths, so 0.07 cores at the main load. The cost is each batch's fields and its tablet's cold state, which that does not touch |
| Standbys keep log objects unread | It would save 55, or 0.15 cores at the main load. A takeover would then decode 15 s of log on average, and 30 at most: 0.7 to 1.5 core-seconds, in a burst. That is arithmetic, and was not timed. Takeovers may not get slower |
| Steady jobs go straight | About 16,000 more reads and writes a second cost what relaying does, 0.3 cores each way by arithmetic |
| One checksum for a column of strings, in place of one for each value | About 0.03 cores, and it changes a stored hash |
| Fewer pings and reviews | Ticks and pings take about 0.1 cores at any load, spread over a dozen small things. Their rate is that of failure detection |

## What 1.8 cores would take

No item of the append path is over a tenth of a node. The largest that remain are the compiler, which a run of 70 s never leaves behind, the four store requests that each log object costs, and the writes of acknowledgements.
Log records that name a stream by a number would spare the owner and the standby most of their look-ups, but splits, backups and repair all read records by name.
