# One connection, with a reply for each call

Appends are now relayed, and a late connection is kept: see [a-job-has-one-connection.md](a-job-has-one-connection.md).

*Why one WebSocket, with credits and a reply for each call?*

[The connection](../../../docs/connection.md) says what was built. This says why, and what each part was worth.

## The problem

A request of calls was answered when its slowest call was, and HTTP/1.1 carries one request at a time. Three things followed.

- **Shared fate.** Calls that timed out were sent again together, so one damaged table or lost bucket held healthy ones for ever. A
  million seeds missed it, because each heals everything before it asks for progress.
- **Feedback.** A late answer opened a second connection. With TLS that was a handshake on an event loop, which made more answers late.
- **Patches.** Doubt, patience, five request lanes, three stream windows and spare connections each corrected one effect of those.

## How it was measured

Unless a row says otherwise: a third of the main load on one node, with the load and the store on the same 8-core VM, over loopback.
CPU is the scheduler's own count for each thread over 19 steady seconds, in thousandths of a core. The VMs' hosts were busy, and
the same work took about 1.8 times the CPU that it takes on a calm one, so compare only within a table. Each figure is one run.

My first comparison used a timer-driven profiler, which lost half the samples on these VMs and ranked the variants wrongly.

## WebSocket or HTTP/2

A throwaway pair of Netty programs, with 2,000 connections that each send two calls of 2.6 kB in one write. Six runs, on a busy machine.

| | µs of the node's CPU a call |
| --- | --- |
| WebSocket | 24.9, 22.5, 18.6, 19.6, 15.7, 12.7 |
| HTTP/2, with our frames in one long stream | 26.0, 27.5, 28.6, 18.2, 24.0, 18.7 |

One long stream is the best case for HTTP/2, and it cost a quarter more. A stream for each call adds headers both ways. My prototype
of that never carried a call, so it has no figure. HTTP/2's windows are for each stream and connection, where we need a share for each
table, so we would have written credits anyway. And Python's aiohttp speaks only WebSocket.

## What each part gained

| variant | event loops | protocol thread | append p50, ms | append p99, ms |
| --- | --- | --- | --- | --- |
| before | 452, 474 | 192, 195 | 239, 239 | 379, 387 |
| each reply written when it is ready | 475, 518, 481, 445 | 204, 219, 195, 178 | 167 to 173 | 333, 362, 362, 327 |
| a reply waits up to 150 ms for those that came with it | 364, 496, 472 | 169, 234, 203 | 185 to 191 | 330, 438, 385 |
| the same, with the event loops polling every 2 ms | 426, 484 | 190, 213 | 189, 191 | 374, 351 |
| the same, waking the protocol thread for each append | 483, 601, 525 | 224, 283, 246 | 186 to 199 | 333, 659, 361 |
| **a reply waits until the next keep-alive** | **339, 336, 375** | 198, 188, 222 | 235, 236, 236 | 356, 363, 444 |

- **I expected the framing to be the gain, and by itself it gained no CPU.** It saves HTTP and CBOR for each append, and spends the same
  on twice the writes: a job's batches lie on different shards, whose logs land at different times. A write is the largest single cost, at
  about 20 µs on loopback, where it includes waking the receiver.
- So acknowledgements of appends that arrived together leave together. A limit of 150 ms was meant to leave the tail alone, but the median
  append takes longer than that, so it merged little. Waiting for the keep-alive takes 27% off the event loops and needs no timer of its own.
  It costs 65 ms at the median, which is where it was before. The version with the short limit is commit 19a8047.
- Paced polling showed no gain, and went, until [a finer measurement](../speed/steady-cpu.md) brought it back. `Inbox` was to go too, but without it both threads cost 10 to 30% more, so it stays.
  `PortTransport` stays for its hook on accepting, which the limit on connections and TLS need.
- **The aim of 0.15 cores from the socket to a logged record is missed.** The two kinds of thread went from 0.66 to 0.55 here, which would
  be about 0.31 where the old code took 0.37. What is left is flat: about a third of the event loops' time is the kernel's send, and the rest is
  spread thinly, probably cache misses over thousands of connections and tables. The prototype that reached 0.10 had one thread and no hand-over. Loops that own
  both their sockets and their shards are the next step, but a job's connection carries several shards.
- **Append p99 stays near 350 ms, against an aim of 250.** It is the same with every reply written at once, so it is the log: a wait for the write
  before, and then the store's tail.

## TLS

BoringSSL's tasks cover certificates and keys that are held in Java, but not its own signing, so Netty's executor for them would have left
the cost on the loop. Instead the client's first record is answered on a thread of its own, and Netty's handler takes over the engine
after that. Tickets are sealed with a key derived from the node's private key. That would cost TLS 1.2 its forward secrecy, so 1.2 has
a context of its own, which is tried when the one for 1.3 refuses.

| with TLS, one run each | checkpoint p50; p99, ms | append p99, ms |
| --- | --- | --- |
| before | 15,204; 15,598 | 9,404 |
| after | 1,863; 2,691 | 496 |

Native TLS, the threads and the single handshake went in together, and were not timed apart.

**The aim of a p99 within 1.15 of plain is missed: it is about 1.6,** where it was 10 or more. Checkpoint p50 and p99 in ms, alternating, with RSA-2048:

| | TLS | plain |
| --- | --- | --- |
| one VM | 1,556; 2,437 | 935; 1,443 |
| another | 1,470; 2,542 | 3,006; 5,579 |
| six VMs, `dense` cut to 36 s and a quarter of its rows and jobs | 2,070; 2,794 and 2,259; 3,461 | 1,275; 1,816 and 1,302; 4,188 |
| six VMs, all its rows, which saturate the VMs' network | 7,938; 11,698 | 4,456; 9,822 |

Two of the plain runs had slow tails that I did not explain, so the medians say more than the p99s. The burst is bound by CPU. A
handshake takes 1.6 ms on a busy host, nine tenths of it inside BoringSSL, and a checkpoint goes from 5.3 to 7.7 ms. What is left to
save is the signature, which an EC key makes far cheaper. A scan after the checkpoint still opens a connection of its own, to the table's owner.

## Relaying

A node passes a checkpoint's calls on, once, and never retries. I first meant to use the node's router, but then it would have
sent second copies, which [has gone wrong before](../testing/bugs-found.md#a-forwarded-append-was-refused-though-it-was-stored), and the client could not tell a cut
between nodes from a slow owner.

Relaying appends [lost last time](forwarding-appends.md) because replies were coupled. With separate replies, on three nodes that shared one VM, and with
each job sending everything to one node:

| | nodes' cores | the load's cores | append p50, ms | append p99, ms |
| --- | --- | --- | --- | --- |
| straight to the owner | 2.67, 2.67 | 1.46, 1.48 | 139, 139 | 468, 425 |
| relayed | 2.86, 3.35 | 1.17, 1.29 | 159, 162 | 532, 445 |

The long tail has gone, but nodes pay 7 to 25% more to save jobs 15%. Appends go straight. On thirty nodes, where each append is a write of its
own, it may win, and that was not measured. To try it, let `Frame.isRelayed` admit appends and have `Gateway` ask `Relaying` first.

## Credits

A window for each connection must be taken back when the connection goes quiet, which races with what is on its way. And it is not the
connection that is greedy, but the table. So small appends use a fixed allowance, and a larger one asks for exactly its bytes, which costs
one round trip beside a log write of 100 ms. The one rule, that a table may hold no more than is left free, replaced two fractions and a size
limit. With 89 writers flooding a backlogged table, other tables' appends of up to 200,000 rows were all admitted, and the slowest small one took 0.6 s.

2,000 describes at once of a table whose description is 3.6 MB share their look-ups and one encoding, and leave within that same budget.
They took 11 s, and other tables' slowest append meanwhile took 0.6 s. A burst of 500 just before it held one for 1.35 s.

## Deadlines

The first plan was a few seconds for every call. But a seal cannot join an earlier copy of itself (rule R6), so on a shard whose writes
took longer than that it would never have been answered. With separate replies the deadline only has to bound what is held, and 30 s does. The
short one is left for `POST /v1/calls`, and only once another reply of the request is ready, so each such request makes progress.

## A node's death

A reset connection makes each peer ping at once, and the new routes are pushed. In the simulator that takes under 15 ms. It did not shorten a
burst with a kill in it on one crowded VM: checkpoint p99 was 3.6 and 3.5 s, against 3.6 s before, and the longest write gap about 3.2 s in all three.
The time goes after the news, in the takeover.

## The simulator

It now runs both ends over connections that stall, die and are reset. `TheRestFinishes` leaves a table or a bucket broken until all other work
has ended. Its only failures in 10,000 fresh seeds were five of the check's own: it did not know that a table that is still being created has a folder, which may
lie in the lost bucket. Such a creation does wait. Every mutation that seeds noticed before is still noticed.

## The size

The code grew by about 2,000 lines, where it was meant to shrink. The heuristics that went were small, and frames, credits and two ends of a
connection are not. The HTTP routes for calls also stay, for `curl` and for old clients.
