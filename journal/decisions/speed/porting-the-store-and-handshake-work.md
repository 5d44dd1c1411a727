# What the signer, the store's thread, AWS-LC, the warm-up and more warm connections each gain

Four pieces of 6928d7d3 came to the main line one at a time, with one new one. Its [idle compiler](idle-compiler.md) did not. The reasons for each are in
[the store's threads](../store/store-threads.md), [cheaper handshakes](../server/cheaper-handshakes.md) and [the one-second burst](a-one-second-burst.md).
All figures are from four cores of a busy EPYC machine with AVX-512 IFMA, so CPU by thread says more than waits do.

## The store's client alone

A throwaway driver made 105 requests a second over TLS on `s3-strict` with eight buckets, and then a first burst of 667 times four PUTs within 0.4 s. The four variants
ran at once on two cores, and took turns to burst, five times. The blob service had the other two. These are medians, with ranges. CPU is that of the store's threads.

| each row adds to the one before | steady, µs a request | burst, µs a checkpoint | the burst's p99, ms |
| --- | --- | --- | --- |
| as it was | 925 (822 to 1,087) | 944 (925 to 1,086) | 983 (971 to 1,192) |
| our own signer | 857 (797 to 917) | 869 (826 to 938) | 849 (792 to 1,068) |
| retries on the log's loop | 765 (681 to 797) | 799 (751 to 917) | 928 (734 to 1,480) |
| 768 warm connections, not 256 | 893 (871 to 982) | 716 (496 to 722) | 680 (511 to 1,004) |

The first two take a sixth off the CPU together, and show nothing in the wait. The warm connections were quicker in all five rounds, by 200 to 480 ms. Part of that is
the blob service's own handshakes, which S3 would spread over many machines. They cost 0.013 cores, and 128 more refused requests a second. One bucket never has more than 256 uploads
in flight, so the number follows the buckets, and a node with one pays nothing more.

## In a node

A cut-down `third --deployed`: one node on two cores, 44,000 rows a second, and 334 checkpoints at 29 s. The builds ran in turn, twice. CPU is in ms, over the burst's three seconds.

| each row adds to the one before | store's threads | handshakes | the quick compiler | checkpoint p99 |
| --- | --- | --- | --- | --- |
| as it was | 681; 556 | 397; 315 | 168; 163 | 1,652; 1,369 |
| our own signer | 814; 550 | 443; 347 | 172; 103 | 2,155; 1,404 |
| retries on the log's loop | 554; 575 | 340; 356 | 119; 116 | 1,281; 1,789 |
| RSA in AWS-LC, and no compression of the certificate | 498; 526 | **218; 212** | 126; 133 | 1,322; 1,720 |
| the warm-up connects, checkpoints and reads | 475 | 202 | **90** | 1,031; 1,699 |

Handshakes fell from about 1.05 ms to 0.64. In the last row's second run the sampler missed the burst, so only its wait is given. One more run, with the idle compiler too, had 99 for the quick compiler.
**No change shows in the p99 here:** one build's runs differ by more than the builds do. That needs a quiet machine.

## What changed in the porting

- The signer keeps the later fix for a wrong clock: a refusal gives it the store's time.
- An `Error` in a future's step must still halt the node, so Netty's loop runs on the kind of thread that notices one.
- Tickets keep BoringSSL's own rotating keys. A key that AWS-LC cannot use falls back on BoringSSL, as other platforms do.
- The server's TLS tests all had an EC key, and so never met the new signer. `PortTlsTest` has an RSA key.
- Left out: dropping ML-KEM towards the store, which trades secrecy for a small gain that warm connections make smaller, and the warm-up's wait after a recovery, which was not measured again.
