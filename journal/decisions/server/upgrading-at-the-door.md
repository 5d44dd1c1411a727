# A job's upgrade is answered before the HTTP server sees it

## The problem

Each job of a burst is a new process, which connects, shakes hands, upgrades to a WebSocket, makes one call and leaves. Besides the handshake, that cost a node's socket threads
about 650 µs in a profile of three real nodes (900 jobs, on four shared cores of a Sapphire Rapids machine). Almost half of it was Vert.x's:

| step | µs a job |
| --- | --- |
| registering the socket, and building the HTTP pipeline | 75 |
| reading the request, and making its objects | 60 |
| Vert.x's upgrade: its write, and replacing the pipeline with one that we never use | 155 |
| the session, encoding `hello`, and a second write for it | 100 |
| finishing TLS, with its two tickets | 100 |
| accepting, sending the handshake's answer, and closing | 135 |

## What was built

- `FirstRequest` is the only handler behind TLS. If the first bytes are one whole upgrade that the node accepts, it answers in the same write as `hello`, and the connection never meets Vert.x.
  Anything else goes to Vert.x with its bytes untouched: other requests, an upgrade in pieces or on a used connection (as proxies send it), and every refusal. So there is one place that words refusals, and both ways ask the same `Gate` and `Upgrader`.
- The bytes of `hello` are kept until the routes change.
- The Java client closes without TLS's `close_notify`, as the Python client already did. The node had to read it, and answered it with a write that nobody read.

## What it gains

`WireBenchmark connections 500 12`: three ports with real TLS, sessions and relays on one core, and 500 new jobs at once, each with one seal that is answered after 800 ms. The two builds ran at the same time on neighbouring cores.
Figures are µs a job, as the median of the last six rounds. The handshake's threads, which nothing here touches, show the machine's speed.

| | socket threads | the thread that relays calls | handshakes | allocated, kB |
| --- | --- | --- | --- | --- |
| before | 538 | 62 | 988 | 32 |
| **after** | **404** | **42** | 894 | 22 |
| after, in a second pair | 442 | 48 | 1,102 | 23 |

Against the handshake, that is a fifth to a quarter less. The three changes were not timed apart. With jobs 2 ms apart, every step wakes a cold thread, and a job cost 1,079 before and 1,040 after (least rounds: 987 and 828).

What is left is flat. Five writes (the handshake's answer, `hello`, two keep-alives and the reply) and the accept and close are about a third, finishing and freeing TLS a tenth, and CBOR a tenth.

## What was not built

| idea | why not |
| --- | --- |
| Relay a seal on the socket thread's own connections, and not through the shared client thread | It saved about 45 µs (446 against 490, side by side). But a crowded socket thread hears the reply only at its next poll, which would add about 7 ms to a lone checkpoint |
| A cheaper handshake | RSA is 47% of it, ML-KEM 16% and X25519 10%, all inside AWS-LC and BoringSSL. Most of the remainder is BoringSSL's hashing and set-up, and under a tenth is Netty's or ours. It falls only with another certificate or a weaker key exchange |
| No session tickets | They cost 30 µs, and save a whole signature each time that a running job reconnects |
| The first call in the upgrade's headers, to save one of a job's four round trips | By the profile it saves one read, about 30 µs. The wait would not fall in a burst: on a quiet machine the nodes' 12 cores go from 3.2 to 11.8 busy within a quarter of a second of its start, so a seal that came sooner would only queue for longer. A proxy may also repeat a GET, or log its headers |
