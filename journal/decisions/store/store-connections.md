# Connections to the store

*How does a node connect to S3?*

## The problem

Reading the store client against S3's documentation, and running it against loopback mocks, showed four things that no
benchmark had: a node kept one address for life, a burst opened about 250 TLS connections on the thread that carried the log,
a listing among delete markers began again after each timeout, and a 503 that closes its connection made refusals dear.

## The transport

| option | verdict |
| --- | --- |
| Vert.x's client, with an address given for each request | not built. It spreads, but does not show its idle connections, so it can neither keep them warm nor choose one for a hedge |
| the SDK's asynchronous clients | not built. Their pipeline was already [twice the CPU](hedging-and-throttling.md#cpu-for-a-request) |
| **Netty's HTTP codec, resolver and TLS, under a small pool** | listings and deletes use it too, so a node has one S3 stack where it had two |

Listings, deletes and the certificate bundle were first left to the SDK's client. Moving them took 40 lines, and they now
follow DNS and trust the same certificates without any code of their own.

One mistake was committed: `AWS_CA_BUNDLE` replaced the JVM's trust store, as it does in AWS's own tools. The
build machine sets it for other programs, so every node there with a private certificate stopped with "General OpenSslEngine
problem". The bundle now adds to the trust store, and the message gives the certificate's fault.

### Warm connections

`third --deployed` with three bursts a run, three runs each way on virtual machines; and one pair of a shortened `dense --deployed`
on a quiet 32-core machine. The figure is the upload loops' CPU on one node during a burst, in ms.

| connections kept | `third`, median of nine (range) | `dense` | append p99 in `third`'s bursts, median |
| --- | --- | --- | --- |
| none | 925 (624 to 1,339) | 1,006 | 602 |
| **256** | **634 (448 to 1,163)** | **579** | **459** |

That is a twentieth of the node's CPU in a burst. The checkpoints' p99 differs less than one option's runs do (2,031 against 2,114 ms
in `dense`). The price is 68 refused requests a second from each node in use. Whether S3 keeps the connection after an unsigned `HEAD /` is
recalled, not tested.

With 768 connections kept, that is nearly 200 denials a second, which may trip alarms or fill an audit trail. It stays as a known issue, since nothing could be tried against S3:

| instead of an unsigned `HEAD /` | why not |
| --- | --- |
| a signed `HEAD` | It is billed as a read. At a recalled 0.40 USD a million, that is 0.28 USD an hour for each node |
| `OPTIONS`, or a request that names no bucket | Whether S3 logs it, or keeps the connection after it, is unknown |
| no warm connections | It gives up the gain above |

With the steady uploads included, a checkpoint's four PUTs now cost about 1.05 ms over TLS in a first burst on that machine. The aim was to
go under the 470 µs that a fully compiled node took without TLS; no like-for-like run was made. In a profile TLS and sockets are over half,
the SDK's signer 11% and the checksum 5%, so a signer of our own would save about 1% of a burst, and was not written.

## Pacing with no saved allowance

The real `RetryingStore` under the tests' `BusyCluster`, in virtual time, means of ten seeds. Each cell is the merges' p99 in ms,
and the 503s. The bucket saves 100 ms of allowance unless the column says otherwise. 250 merges is one bucket's share of eight.

| first window, and other changes | 2,000 merges, 1 s saved | 2,000 merges | 2,000 merges, 10 ms saved | 250 merges |
| --- | --- | --- | --- | --- |
| 256, as before | 1,448; 885 | 2,364; 1,275 | 2,760; 1,427 | 315; 650 |
| 128 | 1,450; 857 | 2,382; 873 | 2,743; 1,014 | 311; 298 |
| **64** | 1,420; 871 | **2,366; 894** | 2,763; 816 | **309; 335** |
| 96, and +0.02 for a success | 1,449; 835 | 2,365; 949 | 2,833; 934 | 304; 347 |
| 96, and uploads hedged at the 90th percentile | 1,436; 869 | 2,390; 950 | 2,740; 932 | 292; 360 |

I expected to need a rate pacer, since the window had been tuned on a bucket that saves a second. It was already at the floor,
which is 2.26 s and a round trip. So only the first window changed, for 30 to 50% fewer closed connections, and it now grows only
while it holds requests back. A bucket that saved almost nothing would leave 15% unused, and there a pacer might pay. Earlier hedges
gained 13 ms for twice as many, and were left out.

## What held the uploads of `full`

Two runs had waited on uploads that left at 3,200 to 4,100 a second, unthrottled, with cores to spare on the nodes. It was the blob
service's four cores. With 0.1.0 on both sides, three clients sent 8,000 PUTs, a quarter of them of 650 kB, on a busy machine:

| the blob service's cores | second and third burst, p99 | 503s | its CPU for a burst |
| --- | --- | --- | --- |
| 4, as the bench gave it | 4,497; 3,209 ms | 0; 0 | 10.7 s |
| any of 32 | 1,339; 1,364 ms | 412; 606 | 12.1 s |

Eleven core-seconds on four cores are 2,900 PUTs a second. The clients' store threads took 1.1 core-seconds between them. I had
suspected the node's one event loop, and then the disk: a store in memory was no quicker. `dense` sends an eighth of the bytes,
which is why it never showed this.

## Listings

Each page is now a request of its own, and a retry asks for that page again. A trim lists the log from the oldest snapshot that
is left, which shows how far any owner has trimmed, and a takeover's second look starts after the snapshot that it read. A write
that lands over ten minutes late would be missed, so each owner still lists the whole log once, with nothing waiting for it. A cold
takeover's first listing of snapshots has no known position, and starts at the prefix.
