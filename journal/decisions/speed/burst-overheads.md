Superseded in part by [one connection](../clients/one-connection.md) and [connections to the store](../store/store-connections.md).

# What a burst spent its cores on, besides merging

*What did a burst spend besides merging?*

## The problem

I expected a burst to be Parquet and PUTs. The first profile of the main load with ten minutes' rows in the checkpointed
tables (async-profiler, all three nodes) said otherwise. Cores in use, while the burst lasted:

| | 12 cores | 8 cores, one node killed |
| --- | --- | --- |
| the JIT compilers | 3.0 | 1.4 |
| Parquet workers | 3.0 | 1.2 |
| event loops | 1.4 | 1.2 |
| the S3 client | 1.2 | 0.7 |
| log objects, packs and replay | 0.8 | 0.8 |
| the protocol's loop | 0.7 | 0.5 |
| the collector | 0.4 | 0.6 |

Ten minutes of steady ingest teach the compiler that no connection is ever opened, no seal comes and no shard moves. A
burst proves all that wrong at once, and the hottest methods are thrown away and compiled again. The heap had also shrunk
to fit the steady load, so G1 ran a concurrent cycle about every second.

## What was tried

Two bursts a run, the second with a kill; checkpoint p99 in ms. These are single runs on a shared machine. The load
generator does the same work in each, so its own CPU shows how slow the machine was: only rows with like figures compare.

| nodes | no fault | kill | steady cores | generator's cores |
| --- | --- | --- | --- | --- |
| the baseline, under a profiler (two runs) | 4,100; 2,757 | 5,534; 6,877 | 4.6; 4.3 | 4.0 |
| a 6 GiB heap from the start, huge pages, no speculation in C2 | 2,511 | 4,461 | 4.0 | 3.8 |
| the same heap, C1 only | 3,279 | 4,690 | 5.1 | 4.0 |
| the second row, plus C2 and packing at nice 10, the event-loop S3 client, urgency for uploads and batched hand-over | 2,693 | 3,473 | 4.2 | 4.5 |

Collectors, on `dense-kill` while the machine was 40% slower (generator at 5.5 to 6.3 cores):

| collector | checkpoint p99 | append p99 | steady cores | pauses |
| --- | --- | --- | --- | --- |
| G1, default pause goal (two runs) | 6,050; 5,931 | 1,304; 1,759 | 6.0; 5.3 | 40 to 70 ms every 6 s; up to 300 ms on fresh memory |
| G1, 25 ms goal, no survivor copying | 6,017 | 1,302 | 6.4 | 400 of them, median 35 ms, worst 508 |
| generational Shenandoah | 7,119 | 1,639 | 8.0 | |

ZGC and the parallel collector [lost later](cold-jvm.md).

## Wrong guesses

- *C1 alone will do, since most of the time is in the kernel and in Zstandard.* It cost a whole core in steady state.
- *A short pause goal shortens the pauses.* Eight seconds of logged rows are live whatever the goal, and the long pauses
  were page faults: a first touch of 1 GiB takes 0.7 s on this machine. So the heap starts large and grows reluctantly.
- *With trap limits of 0 nothing is thrown away.* A compiler log still shows about a dozen hot methods deoptimized in a
  burst, on types that they had not met.

## The ahead-of-time cache

The cache was trained on a few commands. It is now trained on nine seconds of ingest, seven bursts and the death of a
peer, so a node loads those classes and compiles those paths from the recorded profiles. That adds about 25 s to a build.
The one comparison, 6,050 against 5,931 ms, was within the noise. It is kept because the compilers' share of a burst fell
from 3.0 cores to 1.3 with it and the lower priority together, and I did not separate the two. [A cold node](cold-jvm.md) gains clearly.

## Smaller things, reasoned from the profile

- Handing each append to the protocol's loop cost 0.35 cores in wake-ups. They now go 3 ms at a time (`Inbox`).
- Shards that start together packed their first eight packs again in the same few seconds, every minute for ever. Each
  now starts with a random fan-in.
- A table of four tablets queued behind the burst's 8,000 uploads once for its data and again for each version. Uploads
  now queue by `Urgency`.
- Waiting three times as long before doubting a watch saved 0.35 requests a checkpoint, but made a frozen owner cost up to
  1.4 s more, which the protocol scenarios forbid. It was taken out again.

## Waiting for a core

With a node dead, the protocol's thread and the event loops each got about 0.4 of a core, while the optimising compiler
at nice 10 got 0.5. A thread that wakes waits out the running one's slice, whatever their priorities, and a checkpoint
changes threads dozens of times. I switched policies from outside between the eight bursts of one run of `dense`, and read
`schedstat`. Seconds, over the first 2 s of each burst and all three nodes:

| policy | event loops waited | protocol waited | 98% published by, ms |
| --- | --- | --- | --- |
| nice alone | 5.1; 5.9 | 2.1; 2.2 | 6,432; 1,670 |
| **slices of 0.3 ms for the loops** | 2.4; 3.0 | 1.1; 1.3 | 2,111; 2,314 |
| `SCHED_IDLE` for the compiler and packing | 1.9; 2.7 | 0.9; 1.3 | 1,973; 1,657 |
| both, and for passes too | 1.8; 2.1 | 1.1; 1.1 | 5,747; 2,009 |

Each halves the wait. None shows in the checkpoints' times, which on that day were set by a load generator short of cores.
I kept the slices, because they leave every thread its share, whereas idle threads would stop packing and compiling just
when a node is overloaded. They need Linux 6.12, and are ignored before it. The compiler was [later](../shard/standing-back.md) kept to one core.

## Slabs for logged rows

A young collection copies the 4 to 8 s of rows that wait for a pack. G1 never moves an array that fills a region, so a busy
shard now copies each batch into one (`Slabs`). I expected pauses to halve. Total pause in about 30 s, in ms:

| machine | small arrays | slabs |
| --- | --- | --- |
| the quieter one, `dense-kill` | 610; 617; 3,636 | 592; 600; 602 |
| the busy one, `dense` | 5,425 | 2,894; 3,574 |

So they help only where collections are slow, which on these virtual machines is while the heap is first being touched.
Steady CPU, as a share of the load generator's, fell from 0.91-0.96 to 0.75-0.81 between the builds of the first row.
Those also differ in the slices, in reusing Zstandard's contexts for pages, and in checking a pack's blocks once. I did
not separate them.
