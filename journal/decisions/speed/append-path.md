This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line.

# The append's way from the socket to the log

## The problem

A node's third of the main load is 5,200 messages and 10,000 batches a second, each for another connection and table. Taking them
cost 0.49 cores, nearly half of the node, and the aim was 0.15. [The profile](steady-cpu.md) was flat.

**The aim is missed.** The path now takes a fifth less: 0.34 cores where it took 0.43, and 0.40 where it took 0.50. On these
hosts the kernel and BoringSSL alone take more than 0.15.

## How it was measured

Hosts differed by 30% from one minute to the next, which hid every change. So the two sides ran **at the same time** on one 8-core VM:
one node each, `--deployed`, 5,167 jobs and 10,001 tables for 110 s, under async-profiler. Figures are thousandths of a core over 30 s near
the end. Stages that a change does not touch then agree within about 3.

## The roofline

A job's flush already costs one message, one TLS record and one write each way for each node. Keep-alives add under 2%. So messages could not be saved.

A read that misses the caches takes **200 ns** on these VMs, by a pointer chase through 256 MB. A connection is heard from once a
second, by when all its state has left the caches. So 0.15 cores are 29 µs a message, or 144 misses.

| for each message | µs | floor, thousandths of a core |
| --- | --- | --- |
| one `send`, which on loopback runs the client's receiving, its TCP acknowledgement and its waking | 17 | 88 |
| one `recv`, and its share of `epoll_wait` and of sleeping | 8 | 42 |
| BoringSSL: one record of 5 kB in, one of 40 bytes out. The cipher is a sixth of that, and the rest is cold state | 8 | 40 |
| unmasking, checking 26 rows, and two copies of 5 kB | 4 | 22 |
| about 20 misses for a session and two tablets | 4 | 21 |
| **all** | **41** | **213** |

The first three rows are measured, and no Java code changes them. The prototype that took 0.10 had no TLS, and a calm host, which is worth 1.5 to 1.8 times.

## What changed

| stage | before | after | by |
| --- | --- | --- | --- |
| the kernel's sending and receiving, and sleeping | 108 | 114 | |
| TLS | 52 | 56 | |
| polling, and Netty's channel | 33 | 34 | |
| WebSocket and frames, inwards | 39 | 15 | 1 |
| the session, inwards | 41 | 15 | 2 |
| checking rows | 12 | 12 | |
| the session and Netty, outwards | 41 | 37 | 1, 5 |
| the protocol's thread: admitting | 31 | 17 | 2 |
| applying | 31 | 18 | 2, 4 |
| answering | 21 | 11 | 2 |
| starting a write, and waking | 18 | 12 | 3 |
| **all** | **428** | **340** | |

The other pairs gave 505 and 392, 502 and 396, 576 and 455, 538 and 421, and 514 and 410. One more, in which both sides stalled for 18 s, gave 644 and 433.

1. **WebSocket frames are read and written in place,** straight behind TLS. Netty's codec gathered a message, copied it, and unmasked it through checked
   accessors, and each read and write passed four more handlers. `BinarySocket` is tested against that codec. A message's length no longer matters, and a
   connection that the node ends gets a close frame. Vert.x's idle limit went too: TCP's probes find a dead client, and the limit on connections closes an idle one.
2. **A binding remembers** its schema, its account in the budget and its tablet. An append made three look-ups by name, of about ten misses
   each, and a chain of six futures. It now makes none, and its outcome goes back by plain calls. A route over HTTP makes a binding for its one batch.
   The tablet is held weakly, or a sleeping writer would keep a departed shard's rows in memory.
3. **A log fetches its appends** just before it writes, so under load the protocol's thread looks every 20 ms and nobody wakes it.
4. **A stream's entry changes in place,** and a tablet remembers its last stream and its open generation. Applying went from about 26 to 18, in different runs.
5. **Replies are written in one visit** to the connection. That gained nothing that a pair could show, but gave the limit on holding them a simple place.

With three nodes, `dense --deployed` on a quiet 32-core machine, alternating, by the scheduler's own count. The new side has that hour's other changes too.

| | before | after |
| --- | --- | --- |
| event loops | 1,019; 1,020 | 879; 857 |
| the protocol's thread | 330; 319 | 213; 214 |
| whole nodes | 3,220; 3,020 | 2,510; 2,490 |
| append p99, ms | 402; 335 | 321; 308 |
| the same in the burst | 790; 453 | 414; 346 |

The code was meant to shrink, and grew by 680 lines: 145 for the WebSocket, and most of the rest for bindings and plain callbacks, which are longer than futures.

## What gained too little

Each is a pair, or several, of the whole path.

| idea | without; with | why it is out |
| --- | --- | --- |
| io_uring | 419; 401 | Sends follow each other closely, which saves the kernel 15 to 20. Netty's side of it costs 10 to 15 more |
| the same with multishot receives and a ring of buffers | 381; 367 and 374; 372 | It would be a second transport, since containers often forbid it |
| encrypting all of a turn's replies, and then sending them | 398; 390 and 445; 443 | |
| a loop that reads ahead what a batch of appends will touch | 351; 345 and 449; 436 | I expected 30. The misses hardly overlap, probably because they are walks of nested page tables |
| polling every 8 ms, into one large buffer | 414; 404 | 2 ms more on every call |
| compact object headers, and huge pages for `malloc` | 387; 384 | |
| a handler of 25 lines in place of Netty's for TLS records, with one buffer for each loop | 469; 463 and 372; 359 | The cost is in BoringSSL's and the engine's cold state, not in the handler |
| the compiler's usual trap limits, and no checks in Netty's buffers | 418; 393 | The limits of 0 also switch intrinsics off, so each capturing lambda is a native call. They stay for [the burst](cold-jvm.md) |

Two larger ideas were only worked out, from the 42 µs that a message costs whatever it holds.

- **Relaying,** so that a job writes to one node, saves 3,200 messages a second, or 134. Passing two thirds of the bytes on costs about the same.
- **Relaying only acknowledgements** would save 3,200 writes, or about 85, since they are tiny and cross between nodes by the log object. But a
  client would hear of a batch from a node that it did not send it to, which touches every rule about silence and retries.

What would reach the aim is a job whose tables lie on one node.

## Append waits

A model of four logs with the stand-in's delays, hedges included, and 10 ms for everything else:

| | p99, ms | cost |
| --- | --- | --- |
| acknowledgements wait for each other until the keep-alive | 286 | |
| **for 200 to 250 ms at most** | **269** | 3% more writes to sockets |
| and a `gather` of 80 ms | 264 | 19% more log writes |
| or log objects of half the size | 249 | Zstandard 1, about 0.28 cores |
| or reading a slow write back after 90 and 135 ms | 242 | a GET for every sixth write |

The second row is built. **The aim of 250 is missed,** at 308 to 321, in which the load's own lateness has a p99 of 36 to 38 ms. The last row I left alone: it gains only because the stand-in
stores a slow write at a random point of its delay, and I have no evidence that S3 does. Overlapping writes would change rules R1 and R3.

## Python from Arrow

One stream of 10,000-row batches, three nodes with S3's delays, all on 8 cores, alternating. Millions of rows a second:

| buffer | runs | median | under a million |
| --- | --- | --- | --- |
| **64 MiB** | 16 | 1.04 | 5: 0.58 to 0.85 |
| 128 MiB | 16 | 1.31 | 3: 0.73 to 0.86 |

The client takes a third of a core. The rate is the buffer over the 0.3 s that a large batch takes to be uploaded and named in the log. The slow runs that I traced
were a cold node, and 0.8 s of the collector in nodes that had started with 2 GiB. A larger buffer does not end those, and doubles what a job holds in an outage, so it stays.

## Large replies

A reply with a tablet's rows shares the node's memory until it is encoded. A client could ask for hundreds and read none. Each large reply is now weighed first, and
encoded when the budget has room. Two things still count against no budget: such a reply while a node passes it on from its owner, and bindings, which take under 2 MB a connection.
