# A relay writes rows straight from the bytes that it read, and a flush needs no frame of its own

## The problem

The socket threads are the largest line of the steady load: 0.97 of 2.9 cores on a quiet EPYC machine. The plan was to make a job's flush one frame, one queue entry and one acknowledgement.

A job of `dense` flushes once a second: five batches of about 2.6 kB, of which two in three belong to another node. **Those already travel as one WebSocket message, in one TLS record and one read,** and their acknowledgements
already leave in about one write. A frame around them would save 9 bytes of header for each batch, and no system call. So I profiled first.

## The account

`WireBenchmark flushes` runs three ports with real TLS, sessions and relays, and timers in place of logs. It does not check rows. These are shares of the socket threads' samples, on four shared cores of a Sapphire Rapids machine.
The two profiles ran at 3,000 and 4,000 flushes a second.

| | before | after | floor |
| --- | --- | --- | --- |
| writing acknowledgements: kernel, TLS and Netty | 20% | 23% | one write for a flush, which it is |
| reading: kernel, TLS and Netty | 27% | 30% | one read for a flush, and the bytes twice |
| the relay's writes | 10% | 11% | the bytes |
| sleeping and polling | 7% | 7% | |
| frames, sessions and the relay's records | **36%** | **29%** | about 10% |

In a real node the hand-over to the loop (`Inbox` and its tasks) took about 1 µs an append, so one entry for a flush would save under 0.03 cores. It was not built.

## What was built

All of it removes memory that an append touches. A connection is heard once a second, so nearly every first touch misses the processor's caches.

- **Rows are lent.** `FrameReader` reads a small append in place, and the relay copies its rows once, into the message that it is gathering. They are copied to the heap only if the owner's connection cannot take them at once.
  Before, each relayed batch had an array that lived until its acknowledgement, so the collector often copied it too.
- **A stream remembers its number on the relay's connection.** The search by name went through a map of 10,000 entries that was kept in order of use. The hint is good for 15 s, which keeps that order near enough.
- **No futures.** A relayed append had a future, two callbacks and an entry in a linked set. It is now one node of a list, which the connection calls.
- **Calls are found by the low bits of their ids,** in `IdTable`, where each of three linked hash maps had an entry and a boxed key.
- **A held acknowledgement is encoded when it leaves.** It used to take a pooled buffer, and so touch the socket's own objects, long before.

No byte on the wire has changed, so any client works with any node.

## What it gains

CPU of the socket threads in µs for a flush, as the median of the last rounds. The five changes were not timed apart.

| how the two builds ran | before | after |
| --- | --- | --- |
| at the same time, on a core each; 2,400 jobs | 75 (least round 71) | **81** (64) |
| the same, with the cores exchanged | 67 (63) | 60 (56) |
| at the same time, on four cores, with the polls below; 3,000 jobs | 100 (93) | 86 (83) |
| one after the other, with the polls below; 4,500 jobs | 82 (76) | 63 (56) |

That is 10 to 25% by the least rounds, or roughly 0.1 cores at the main load. The first pair's median is worse, on a host whose speed changed from round to round.
A flush allocates 20 kB in place of 29.5, of which 13 are the owner's copy of the rows.

## Polls

A crowded socket thread polled 5, 13, 21, 29 and 37 ms before each write of the logs, and every 16 ms otherwise. But only two polls decide what a write holds: the last, in which owners read, and the one before, in which relays do.
Those are now 4 ms apart, and the others are spread evenly, which makes nine a beat in place of ten.

| side by side, with the same draws for the logs' delays | append p50; p99, ms | µs for a flush |
| --- | --- | --- |
| before | 179; 263, and 171; 264 | 66.9 and 58.6 |
| **after** | 172; 262, and 167; 256 | 65.9 and 57.7 |

Two earlier pairs, in which each build drew its own delays, gave 174 against 164, and 165 against 167. A relay whose clock is over 2 ms behind its owner's, or that needs that long for a poll, misses the last poll with some appends. They then wait one more beat, as they did before.

## What was not built

| idea | why not |
| --- | --- |
| One socket thread on a node of four cores, in place of two | 75 against 86 side by side, and 60 against 63 in turn. One thread would also have to carry a burst's connections and every large stream |
| Reading writers' sockets once a beat, and peers' at once | By an earlier measurement about 0.1 cores. But TLS hides what a message holds, so a job's commit or seal would wait up to 125 ms too |
| Jobs go straight to owners | It would remove the relay's 38%, and add 1.6 reads and 1.6 acknowledgements to each flush, which by this account cost more |
| No mask between nodes | 1%, and it breaks the WebSocket standard |

**A trap in measuring:** the same build takes 60 to 75 µs for a flush when all six threads share one core, and up to 150 when they are spread over four that are mostly idle. A thread that wakes on an idle core finds its caches cold.
