# Where the steady CPU goes

*Where does the CPU go between bursts?*

## The problem

With [one connection](../clients/one-connection.md), [one encoding](../shard/encoding-once.md) and native TLS all in, three nodes still took 3.4 cores
under the main load. The aim was 1.8, and 2.2 times fewer than 0.1.0. I expected to find one large mistake. There was none.

**Both aims are missed.** The nodes take 1.4 times less than 0.1.0, and 3.2 to 3.5 cores on a busy host.

Every machine here was shared, and the same work takes 1.5 to 1.8 times the CPU on a busy host that it does on a calm one. So each
comparison is within one run, or alternates on one machine.

## By stage

Thousandths of a core for all three nodes, `--deployed`, on loopback, from async-profiler's `cpu` event with kernel stacks. *Before* is 30 s of `dense`,
in which a third of the rows are being merged, on a heap that began small. *After* is a minute of `all-merged`, which merges every row. The floor
is from prototypes on a calm host, with no TLS and no heir.

| stage | before | after | floor, calm |
| --- | --- | --- | --- |
| the port: sending | 379 | 365 | |
| polling and receiving | 242 | 145 | |
| TLS records | 148 | 144 | |
| Netty, WebSocket and frames | 351 | 314 | |
| sessions, credits and validation | 232 | 243 | |
| appends on the protocol's thread | 250 | 256 | |
| **from the socket to a logged record** | **1,602** | **1,467** | **300** |
| encoding and compressing the log | 199 | 164 | 120 |
| the heir's decoding and applying | 136 | 130 | |
| the store's client: the log, up and down | 209 | 220 | |
| its other requests, and its scheduler | 162 | 164 | 90 for all uploads |
| packs and passes, of which Zstandard is half | 478 | 510 | 240 |
| maintenance | 51 | 66 | |
| the rest of the protocol's thread | 130 | 121 | |
| the collector | 328 | 99 | |
| the compilers, which fall as a node ages | 407 | 165 | |
| other | 78 | 64 | 120 for these five |
| **sampled** | **3,777** | **3,170** | **870** |

The scheduler counted 3.89 and 3.52 cores, the profiler's own work included.

- Rows are within about 1.3 times of their floor once the busy host is allowed for. **Requests are three times theirs,** at 0.49 cores a node against an aim of 0.15.
- A node gets 5,200 messages and 10,000 batches a second, each for another connection and table. The hottest Java lines are a first touch of
  a session, a stream's binding or a tablet: cache misses. No method is 2% of the node.
- The largest single item is 169 of *sending*: on loopback the node's thread pays for waking the client.
- What I suspected, and was small: the walk of all tablets each second (13), pings and the steward (about 45), signing (23), and keep-alives and deadlines (under 15).

## What each change gained

The first two were switched each second within one run of `dense`, so that all variants met the same host. Each figure is ten seconds.

| sockets are polled | event loops | | the log's Zstandard level | its threads | the store's client for it |
| --- | --- | --- | --- | --- | --- |
| when woken | 1,243; 1,230 | | -50 | 359; 359; 371 | 196; 190; 204 |
| every 2 ms | 1,121 | | **-200** | **322; 304** | **207; 202** |
| **every 4 ms** | **1,082** | | -1000 | 324; 297 | 220; 204 |
| every 8 ms | 1,086; 1,062 | | | | |
| every 16 ms | 1,045 | | | | |

- **Paced polling is back,** for 13% of the event loops and about 2 ms on an append. It had been deleted for showing no gain, in runs on
  different machines that could not have shown one of this size. A reply now ends the pause, and all loops keep one beat. `Inbox`'s linger, from 1 to 10 ms, changed nothing.
- **Level -200** saves 50 and costs 10 in sending, with TLS both ways. It sends a tenth more bytes than -50, which on a thin link is the wrong choice.

### The collector

The young generation took all the free heap. Slabs and packs go straight to the old one, so the heap filled and grew inside a pause, twice a minute.
And while it hovered at the threshold for marking, every large array began a marking that was undone: up to ten pauses in two seconds.
Two nodes with two thirds of `all-merged`, for 220 s, on one 8-core VM each, with no limit under 9.6 GiB:

| | pauses over 100 ms in one node's last 150 s | collector, thousandths of a core | most memory, MB | append p99, ms |
| --- | --- | --- | --- | --- |
| as it was | 4, up to 225 ms | 80 | 6,518 | 349 |
| marking at 60% | 4, up to 264 ms | its VM stalled early on | 9,039 | |
| **and the young generation a quarter of the heap** | **none: 59 ms at most** | **64** | **5,444** | **334** |
| and no survivor space | none: 69 ms at most | 67 | 5,416 | 332 |

The second row showed what a slow host does: long pauses make the heap grow, past 8 GiB. It now stops at 6.5 GiB unless `-Xmx` is given.
A fifth of that would have had nodes pack early for lack of memory, so `row-memory` stays at 2 GiB there.

### The merge age

Tables are sealed a little before `merge-age`. That lead was a twentieth, so 3 s of a minute, and the oldest row reached 60.0 to 61.5 s in a burst or a
hiccup, and up to 71 s on a VM that stalled for seconds. It is now a sixth, up to the same 10 s as before, which the default has always had. In one run since, on one node and with a burst, the oldest row reached 51 s.

## What gained nothing, or was left

| idea | result |
| --- | --- |
| Netty's pooled allocator, and no leak detection | event loops 252 against 243, side by side |
| compact object headers | the node 859 against 914 in one pair, 916 against 905 in another, and 2.3 to 2.8 cores against 2.4 to 2.9 on three VMs, which is noise |
| the compiler's usual trap limits | 7 and 11% off the event loops in two pairs. The limits of 0 stay, for [the burst](cold-jvm.md) |
| a WebSocket mask of zero over TLS | would save 45, and breaks the RFC. Not built |
| an heir that does not follow the log | would save about 250, or 8%, and [slows a takeover](../log/following-the-log.md) |
| passes of 48 MiB, whose files maintenance would leave alone | would save up to 66, and triple what a hot table's checkpoint uploads. Not built |

## Against 0.1.0

A third of `all-merged --deployed` with `merge-age=60s` on two nodes, with the load and the store on the same 8-core VM. Cores over a minute,
in the order old, new, old, new. The new side also had compact headers. Both sides may have run without their start-up caches.

| VM | 0.1.0 | now | ratio | append p99 of 0.1.0, ms | now |
| --- | --- | --- | --- | --- | --- |
| 1 | 1.71; 1.64 | 1.06; 1.20 | 1.48 | 317; 328 | 342; 302 |
| 2 | 2.24; 2.21 | 1.65; 1.52 | 1.40 | 382; 452 | 345; 351 |
| 3 | 1.78; 1.74 | 1.30; 1.30 | 1.35 | 322; 326 | 334; 333 |
| 4 | 1.86; 1.80 | 1.38; 1.31 | 1.36 | 312; 298 | 711; 326 |

At twice that load 0.1.0 fell behind on all three VMs, two of which were fresh and so slow to touch memory, with an append p99 of 23 to 59 s on 3.6 to 4.5 cores. The new nodes took 2.3 to 2.9, with a p99 of
0.36 to 0.5 s, and 2.9 s in one run of twelve.

## Append waits

The p99 is about 300 ms in a typical steady second of `all-merged`, against an aim of 250. A model of the log alone, with the store's delays and
nodes that take no time to think, gives 265. Replies that leave together account for 16 of that, and the lighter compression for 19. A
`gather` of 50 ms gives 255 for 57% more log writes. The rest is one write at a time: a slow one holds the next. Going under 250 needs writes that overlap.

## What 1.8 cores would take

Fewer messages, or fewer hand-overs. A job that wrote to one node would send 6,000 messages a second in all, not 15,600, but
[relaying](../clients/one-connection.md#relaying) cost more than that saved. So either a job's tables lie on one node, or one thread owns a shard and its sockets, with
a tablet found by number and not by name. Both are redesigns.
