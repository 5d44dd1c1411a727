Superseded in part by [connections to the store](store-connections.md): the transport, and the first window.

# Hedging and throttling

*How are slow and throttled requests handled?*

## The problem

A burst of 2,000 checkpoints uploads 8,000 small objects from three nodes into a bucket that takes 3,500 writes a
second, after a first 3,500 at once. Log writes take 120 of those a second, so the last upload cannot be accepted before
(8,000 − 3,500) ÷ 3,380 = 1.33 s, out of a budget of 2 s. The log writes must stay quick meanwhile, since every merge
commits through one. And one request in a thousand stalls for 1 to 3 s: with six PUTs to a checkpoint, and every
checkpoint of a shard waiting on the same log, stalls would set the tail.

## Pacing

The options ran in virtual time: the real `RetryingStore` under the tests' `BusyCluster`, with one constant or condition
changed. Times are means over 20 seeds, in ms. All uploads arrive at once.

| policy | merges p99 | last | 503s | log write p99 | 10,000 reads from two nodes, p99 |
| --- | --- | --- | --- | --- | --- |
| no window; each request backs off from 50 ms | 1,698 | 1,803 | 16,155 | 913 | 1,403 |
| no window; retry at once | 1,410 | 2,103 | 63,982 | 1,006 | 835 |
| **window of up to 256: −1 for a 503, +0.05 for a success** | **1,444** | **1,546** | **879** | **178** | **846** |
| up to 128 | 1,421 | 1,525 | 373 | 177 | 967 |
| up to 512 | 1,442 | 1,547 | 1,703 | 193 | 844 |
| +0.15 for a success | 1,422 | 1,526 | 1,220 | 179 | 841 |
| no doubling after 100 successes in a row | 1,477 | 1,590 | 846 | 174 | 848 |

Backing off request by request, as the SDK would, loses twice. Uploads sleep while allowance goes unused, and when they
wake they crowd out the log, whose p99 rises fivefold. A window has neither fault, and knows nothing of the 3,500:
`BurstTest` also runs it against 1,000 and 5,000.

I expected the constants to need care. They hardly matter, because the bucket saves up to a second of unused allowance,
so a window that is too narrow for a moment loses nothing. A cap of 128 is a little better for this burst, but it holds
one node to about 2,700 uploads a second and made reads after a takeover 14% slower. So it is 256.

On real sockets, `StoreLoad` gave p99 1.39 to 1.44 s and about 850 503s, as the model said.

## Hedging

Steady log writes, which take 40 ms at the median:

| hedge after | extra PUTs | p99 | p99.9 |
| --- | --- | --- | --- |
| never | 0 | 154 | 321, and stalls last their 1 to 3 s |
| the 99th percentile | 1.7% | 154 | 243 |
| **the 95th percentile** | **5.2%** | **155** | **212** |
| twice the median | 10.1% | 152 | 201 |

A hedge does nothing for the p99 of a log write, which surprised me. In this model a slow write has already been stored,
so the hedge meets a 412 and has to read the object. Hedges buy the far tail only, and twice the median pays double for
11 ms of it. Waiting a quarter of the hedge delay for the first attempt's 200, before reading, halves the reads (0.7%
of writes against 1.5%) and costs 5 ms at p99.

In a burst, hedges have a second price: each takes a place under the rate limit.

| policy | merges p99 | last | hedges | reads p99 | last | hedges |
| --- | --- | --- | --- | --- | --- | --- |
| none | 1,444 | 3,373 | 0 | 844 | 3,195 | 0 |
| always at the usual delay (my first version) | 1,497 | 1,593 | 291 | 949 | 1,026 | 697 |
| **twice the delay while others queue** | **1,444** | **1,546** | **37** | **846** | **919** | **48** |

Clocks start when an attempt is sent, so our own queue never causes a hedge. The size of a whole object is unknown until
it arrives, so a large one is hedged as if it were small; only the budget of one hedge in ten requests bounds that.

### End to end

The load of [the first queue-order runs](../shard/queue-order.md), with the hot table's owner killed 200 ms into the burst so that there
are reads to hedge. Five runs each on shared virtual machines, at 20cb3ff. Log writes were hedged in both. The switch is
`-Dtidewater.unhedged=UPLOAD,GET,GET_RANGE` in commit 0a0fe43, "Try other orders for passes and uploads, no helpers, and
no hedges".

| uploads and reads | checkpoint p99 / max in each run, ms | $ an hour |
| --- | --- | --- |
| **hedged** | 3,029 / 3,158; 3,191 / 3,299; 3,684 / 3,901; 3,744 / 4,045; 4,719 / 4,899 | 2.97 to 3.06 |
| not hedged | 2,753 / 5,161; 2,798 / 4,571; 3,330 / 5,726; 4,082 / 6,484; 4,579 / 6,246 | 2.93 to 3.03 |

As in the model, hedges do nothing visible for the p99. They bring the last checkpoint from 1.7 to 2.4 s behind it to 0.1
to 0.3 s, for about 1% of the bill.

## CPU for a request

In a burst the store client competes with Parquet encoding for the same cores. These are µs of process CPU for each
8 KiB upload, JIT included, in six successive bursts of 2,700 on 4 cores, with 10,000 reads between them. The machine was
shared, so two runs are shown.

| client | 1st | 2nd | 3rd | 4th | 5th | 6th |
| --- | --- | --- | --- | --- | --- | --- |
| `S3Client` on Apache 5 | 3,229; 2,577 | 981; 1,007 | 577; 655 | 529; 474 | 655; 270 | 407; 333 |
| **the SDK's signer and Apache 5 client, called directly** | 1,170; 1,729 | 514; 796 | 344; 407 | 296; 200 | 192; 218 | 200; 188 |
| the same on the SDK's URLConnection client (one run) | 1,344 | 466 | 274 | 188 | 203 | 151 |

I had counted on about 140 µs from `S3Client`, a figure from a tight, fully compiled loop. Bursts never get there. A
profile put a fifth of the samples in signing, a quarter in HTTP, and the rest in marshalling and the pipeline's
stages, which also keep the compiler busy for tens of seconds. So PUT and GET now call the SDK's signer and HTTP client
directly (`ObjectRequests`), which halves their cost, and LIST and DELETE stay on `S3Client`. URLConnection was about as
cheap, but its pool is sized by a JVM-wide property. The asynchronous clients were not measured here.

That did not hold in a whole node. A profile of a burst with a node killed put the client at 4.7 core-seconds for about
17,000 requests, or 260 µs each, on 8 cores that were all needed. Half was in the kernel: a request changed threads five
times, through the virtual-thread scheduler and its poller, and bodies went out 8 kB at a write. PUT and GET now go
through Vert.x's client on one event loop (`ObjectTransport`), still with the SDK's signer, credentials and endpoint rules.
In the next profiles that loop and the signing came to about 0.7 cores of a burst that was twice as fast, so roughly half
the CPU a request. It went in together with the changes in [a burst's overheads](../speed/burst-overheads.md), and was not timed alone.

A cold JVM still pays six to nine times the warm price, which a node that restarts just before a burst will feel.

## Checked against the documentation and MinIO

- AWS says to retry a conditional PUT after a 409. We read first, which also covers a 409 caused by our own hedge.
- DeleteObjects reports each key's failure inside a successful reply, so the reply is searched. It gets a Content-MD5.
- Hadoop's S3A found that each key of a bulk delete counts as a write, and settled on batches of 250. So do we.
- Only `NoSuchKey` means that an object is missing. Any 404 would let a misspelt bucket read as an empty log.
- Multipart uploads are not used: our objects are far below one PUT's limit.
- MinIO closes the connection after a 412 without a `Connection: close`. The contract test found it, and `curl`
  confirmed it. The next request on that connection fails and is retried.
