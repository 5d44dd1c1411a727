Superseded in part by [one scheduler](../shard/one-scheduler.md). Niceness stays.

# Keeping appends quick while passes take every core

*How do appends stay quick while passes take every core?*

## The problem

In a burst a 4-core node has 21 of the cluster's 64 workers, all encoding Parquet, and appends must stay under 400 ms at
p99. An append crosses threads four times (socket, protocol, log encoding, socket), and can wait for a core at each.

## Options

A model without I/O: 1,000 jobs a second pass through stages of 150, 300, 300 and 100 µs on their own threads, beside
threads that only spin, all pinned to four cores. Each run is 2 s. The machine was shared, at a load of about 50 on 32
cores, so other processes took some of those cores. Four alternating rounds, as median / p99 in ms:

| spinning threads | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| none | 2 / 38 | 3 / 84 | 2 / 32 | 3 / 47 |
| 4 | 8 / 66 | 12 / 99 | 394 / 602 | 99 / 217 |
| 4, at nice 5 | 773 / 1,027 | 3 / 44 | 148 / 263 | 2 / 23 |
| 21, one for each worker | 1,149 / 1,707 (one run) | | | |

A heavier version (200, 550, 300, 100 µs; 3 s) gave medians of 9,008 and 9,966 ms with 21 threads, 1,060 and 101 with 4,
and 154 and 166 with 4 at nice 5.

**A thread for each worker is clearly wrong.** The kernel shares cores by thread, so the one protocol thread gets about a
sixth of a core, less than it needs, and its queue grows for as long as the burst lasts.

**Lower priority is likely to help, but these runs do not prove it.** It had the lower median in four of six pairs, and
also the worst four-thread run of the lighter model, in which the spinners got only 1.0 core, so something else had the
rest. It is kept on the arithmetic: sharing a core with a worker, the protocol thread can have half of it at equal
priority and three quarters at nice 5. The cost is that passes also yield to other programs on the node's cores.

## What was chosen

- `workers` bounds passes, and they encode on as many threads as there are cores, at nice 5. Scans have the same
  priority, and maintenance nice 10. `Thread.setPriority` does nothing on Linux by default, so it is a call to `nice`.
- A thread inherits its maker's niceness, so every pool is started in full at once.
- Log objects share a pool with packing and cache reads, which is much wider than the cores so that they never queue.
- Routes that only wait run on virtual threads. Scans do not: a decoding virtual thread keeps its carrier, and the
  store's requests need those.

## What a request costs

One node on four cores, the `s3` profile, wrk with 6,000 connections sending 6,300 appends a second of 5 kB in CBOR, on
the same loaded machine. The batch was a repeat, so it was validated and logged but never packed or merged. Microseconds
of CPU a request, in three windows of 5 s:

| event loops | protocol | store requests | log encoding |
| --- | --- | --- | --- |
| 62, 59, 59 | 16, 15, 13 | 9, 8, 9 | 6, 6, 6 |

At 16,000 requests a second that is about one core of event loops in the whole cluster. The kernel has 43% of their
time. A flight recording of the rest had only 64 samples, a fifth of them in parsing, so no hand-written parser was
tried. Fewer requests would save more than cheaper ones.

## Waking less often

At 30 nodes a node gets 9,400 requests a second, each of one append. One node with that load, on loopback, spent 2.0
cores, and 44% of that in the event loops. Their profile is flat. As shares of the whole process:

| sending the answer, in the kernel | waiting for sockets | parsing calls | checking rows | the rest: HTTP, futures, reads |
| --- | --- | --- | --- | --- |
| 12.5% | 5.8% | 3.2% | 1.0% | 21% |

| option | result |
| --- | --- |
| **look at the sockets every 2 ms while 200 requests are under way** | kept. Waiting fell from 5.8% to 3.8% on loopback. In one run on three VMs it was 7.3% on the node without it, and 3.7% and 2.0% on those with it |
| a hand-written parser, or Netty without Vert.x | not tried: each could save 3% at most |
| a job sends one request to one node, which relays in bulk | [built, and taken out](../clients/forwarding-appends.md) |

I expected waking to be a third of the cost. It was a seventh, and the whole process gained 2 to 4%.
