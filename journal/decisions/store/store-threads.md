This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line. [A later entry](../speed/porting-the-store-and-handshake-work.md) says which parts were ported.

# The CPU of a checkpoint's uploads

A one-second burst allows about 3 ms a checkpoint, and the store's threads took 0.86 of them, and a tenth of a core between bursts. Encryption and copying
were under a tenth of that. Over a quarter was putting threads to sleep and waking them, since a request passed through two threads on its way out and again on its way back.

A throwaway driver ran the real client against `tidewater blob` over TLS on `s3-strict`: a node's steady requests, and then five bursts of 667 times four PUTs
within 0.4 s. Run one after another on a shared machine, the same code gave 520 to 830 µs, which hid every gain. So three variants ran at once on the same four cores,
taking turns to burst, four to ten times each on two VMs. These are medians of the store threads' CPU.

| each row adds to the last one in bold | first burst, µs a checkpoint | later bursts | steady, thousandths of a core |
| --- | --- | --- | --- |
| **as it was** | 1,160 | 770 | 150 |
| a write watermark above one slice | 1,130 | 770 | 160 |
| **our own signer** | 910 | 650 | 135 |
| TLS that wraps, and reads, 256 KiB at a time | 1,060 | 620 | 130 |
| **retries and hedges on the log's loop,** not on a thread of their own | 990 | 660 | 117 |
| **X25519 without ML-KEM** | 875 | 605 | 123 |
| **one upload loop for four cores,** not two | 655 | 520 | 119 |

- The signer gains more than its share of a profile, because at 100 requests a second the SDK's builders are not yet compiled when the first burst comes.
  The blob service already had the arithmetic, so the two now share it, and `SignerTest` holds it to the SDK's bytes.
- Moving the scheduler gains only between bursts, where each log write saves two of four hand-overs.
- The key exchanges are those that 0.1.0 offered. The price is that recorded traffic is not safe from a future quantum computer.
- One loop has one pool, so it opens fewer connections, and finds more to do each time that it wakes. The slowest uploads of a first burst were no quicker, and perhaps 50 ms slower.
  In a whole node it fell 200 ms behind, so [there are two again](../speed/a-one-second-burst.md).
- I expected the watermark and the larger wraps to matter most, since a profile showed a 550 kB log object leaving in many small writes. Neither is kept.
