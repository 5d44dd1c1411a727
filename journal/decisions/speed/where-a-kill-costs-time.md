# Where a kill in a burst costs time: the heirs' socket loops

## The problem

`dense-kill --deployed` had a checkpoint p99 of 2.3 to 3.0 s, and its appends seemed to wait longer than the release's. [A spare connection](../clients/a-spare-connection.md) had not mended that.

I traced two fifths of the load on three nodes of two cores, each with 5.8 GB resident. The store and the load had four more cores, on a busy Ice Lake host.
That gave figures like the full run's. **No full run was traced.** The tracing and its switches were not kept.

| ms into the burst | what happens |
| --- | --- |
| 200 | the kill |
| 310 to 500 | the peers count it dead, and write the new routes to each of their 1,800 sockets |
| 570 to 780 | the heirs serve its shards |
| 450 to between 1,200 and 1,800 | a turn of a socket loop takes 150 to 490 ms, where it took 15 |
| until 2,000 to 2,500 | both heirs' cores are nine tenths full |

**Appends wait for the socket loop, and not for the takeover or the log.** The loop always has work, yet gets about half a core among the burst's threads. A relayed append waits for two such loops.
These are one run's means for relayed appends, in ms:

| sent at | job to relay | relay to owner | the log | back to the relay's answer |
| --- | --- | --- | --- | --- |
| before the burst | 7 | 9 | 120 | 15 |
| 500 to 1,000 | 232 | 298 | 120 | 49 |

**Checkpoints wait for cores.** The steady load and the whole burst run on two thirds of them. With nearly all streams stopped by a mistake in my tracing, the p99 was still 1.8 s.
I found no wait whose removal would bring it to 1.5 s.

## What was built, and stays out

**None of these is in the product, since no run showed that they gain as built.** They are "Tell a crowd of new routes some at a time",
"Keep room on a relay's connection for appends that are suddenly late" and "Put off an heir's search for lost files while a burst lasts".

1. **News of routes goes to 64 sockets a tick.** Telling all took about 65 ms of each loop's CPU in one turn, just as the dead node's jobs arrived, and spares had doubled the sockets.
   Clients that may be waiting for routes still hear at once, and a writer hears with its next acknowledgement at the latest.
   The price: a job that writes straight to two nodes, of which one freezes, may hear of the heir later. By arithmetic that is up to 0.6 s in the main load. No freeze was timed.
2. **A connection between nodes keeps four times the allowance that it uses,** up to 16 MiB, and may be read for 8 MiB in a poll. It had been 4 MiB and 1 MiB, and the allowance grew only once it had run out.
   In a run, 400 to 3,300 appends then had to ask first. The way to the owner took 1.3 to 2.5 times as long as the way to the relay, and with both limits lifted 0.8 to 1.1 times. The two were not timed apart.
3. **An heir's search for lost files rests during a burst.** It made 300 requests a second on each heir, from the moment of the takeover. By the profile that is about a tenth of a core. It was not timed alone.

Each figure is one run, in ms. The host's speed varied, which the steady cores show, and that moved the figures as much as any change did.

| | steady cores | checkpoint p99 | append p99 | longest gap |
| --- | --- | --- | --- | --- |
| as it was, with varying tracing | 2.0; 2.0; 2.5; 2.6; 3.1 | 2,732; 2,335; 2,818; 2,484; 2,767 | 854; 839; 1,063; 631; 981 | 1,776; 1,828; 2,258; 1,467; 2,015 |
| a switch: no news for writers and spares | 2.7 | 2,259 | 458 | 1,337 |
| a switch: both limits between nodes lifted | 3.2 | 3,187 | 905 | 1,904 |
| 1 and 3 as built | 3.5 | 2,603 | 776 | 2,281 |
| all three as built, with the simulator's tests on the same cores | 3.0 | 12,001 | 8,962 | 11,971 |
| passes and handshakes at nice 10, with chores and the compiler below | 3.0 | 3,901 | 713 | 1,447 |
| both switches, no search, and passes and handshakes at nice 15 | 2.3 | 3,240 | 422 | 859 |

In the run of all three, one heir also reported that it got only 75% of its cores from the host. Starved cores may explain it, but there was no control, and a wider allowance may make an overload worse.
Time them next on a quiet machine, starting with the first.

Lower priorities seem to move the wait from appends to checkpoints, and would starve passes on shared cores. They were set from outside, and not built.

## What was refuted

**The dying process's memory.** The kernel does free memory before it closes sockets, but a node's heap is in huge pages. These are ms from SIGKILL to the peer's seeing it, for a bare process:

| memory | sockets | the newest socket | the oldest |
| --- | --- | --- | --- |
| 128 MiB | 10 | 14 | 14 |
| 128 MiB | 5,000 | 15 | 140 |
| 6 GiB in huge pages | 10 | 79 | 79 |
| 6 GiB in huge pages | 5,000 | 57 | 256 |
| 6 GiB in small pages | 10 | 534 | 534 |

So it costs half a second only where transparent huge pages are off.

- **Cold packs and unread logs.** Takeovers took 200 to 340 ms. The heirs' many ranged reads, which I first took for packs, were the search's in the sample that I read.
- **A standby's catching up.** Up to 28 connections to the store were opened in a quarter second, in 64 ms at most, and the log's share of an append's wait rose by 45 ms at most.
  "Let a standby catch up without taking the log's ready connections" therefore stays out.
- **Code thrown away by the compiler.** A kill springs dozens of traps, but only 7% of the loop's samples were in unoptimized code.

## What is left

The sessions' tick takes a seventh of a late loop's time, presumably since each job that has waited 300 ms gets a write of its own. The loop has no way to get a whole core.
