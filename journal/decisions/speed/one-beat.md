# All logs write on one beat, and sockets are read just before it

## The problem

Three nodes took 2.8 to 3.0 cores between bursts, against an aim of 1.8, and `full` cost $7.29 an hour against a limit of 7. A third read-back for each log write then added $0.17. **The aim for cores is still missed.**

## The account

Three nodes with half of `dense`'s rows, tables and jobs, as deployed, on six Zen 5 cores that they shared with the load and the store. Figures are thousandths of a core over 30 steady seconds, without the compilers.
The floors are half of [the earlier estimates](waking-less-often.md#the-account).

| stage | cost | floor |
| --- | --- | --- |
| polling, receiving and TLS | 160 | 65 |
| frames and sessions | 85 | 50 |
| writing acknowledgements | 110 | 65 |
| checking rows, of which the digest is 51 | 70 | 45 |
| a relay's own work: passing on, writing, reading answers | 100 | 25 |
| the loop, without its ticks | 175 | 35 |
| pings and reviews, on three threads | 85 | |
| encoding the log | 70 | 20 |
| the standby's decoding and applying | 70 | 30 |
| the store's client, of which keeping connections warm is 55 | 300 | 75 |
| packs, passes and commits | 270 | about that |
| the collector; other | 55; 65 | |
| **all** | **1,615** | **about 750** |

No frame of ours is over 2%. A relayed batch costs about 10 µs more than a direct one, and a job's flush 55 µs for its socket's read and write.

## How the options were measured

Whole runs of one build differ by more than any change gains. So a trial build **drew up to eight switches at random every three seconds,** from the wall clock, so that all nodes agreed. Each kind of thread's CPU, and each second's
waits, were then regressed on the switches. One run of 220 s gives all eight effects, to about ±10 for a kind of thread and ±1.2 ms for the median. The machine's speed changed within the third run, so its figures are relative to threads that the switch does not touch.
A switch's effect is a mean over the others' positions, so the rows do not add up exactly.

| switch | run | CPU | append p50, ms | p99 of a second | |
| --- | --- | --- | --- | --- | --- |
| all logs on one beat of 100 ms | 1 | −45 | −2 | +5 | **built** |
| a beat of 125 ms in place of 100 | 2 | −35 | +15 | +21 | **built,** for the bill |
| a task does not bring a poll forward | 2 | −45 | +2 | +3 | **built** |
| 8 polls a beat in place of 16, close together only before it | 3 | −70 | +9 | +14 | **built** |
| a relay gathers until just before the beat, and not for 3 ms | 2; 3 | −20; −5 | −2; −5 | −4; −9 | with rare polls, **it gathers nothing** |
| a log fetches 4,096 waiting appends, and not 256 | 2 | none | −1 | −1 | **built,** since a rare poll brings more at once |
| writes 150 ms apart in place of 100, with no beat | 1 | −100 | +29 | +41 | |
| polls 20 ms apart, with no beat | 1 | −90 | +19 | +28 | |
| a reply waits for the next poll | 1 | −55 | +17 | +16 | |
| acknowledgements are held for 50 ms at most | 1 | +50 | −17 | +5 | |
| acknowledgements are held until an age of 250 ms, and not 200 | 3 | −15 | +4 | +9 | |
| a third of the pings | 3 | −35 | | | it would slow the detection of failures |
| standbys read every 500 ms | 1 | none | | | |
| the loop looks for appends every 50 ms, and not 20 | 2 | none | | | |
| the loop encodes the log itself | 3 | none | | | |
| touching every record's objects in a tight loop, before encoding; before applying | 3 | none; none | | | |

**A poll costs about 200 µs whatever it brings.** I had blamed the relay's writes, and built "Try gathering a relay's appends until just before the beat". It gained a quarter of what skipping polls did.
I also expected the tight loops to overlap the cache misses that fill the loop's profile. They did not.

Most rows trade 3 to 5 thousandths for a millisecond of the median. So **the median that the held acknowledgements cost is not cheap to win back,** and this work has made it longer still.

## The design

A busy log writes when wall time is a multiple of `gather`. A node's logs then share their wake-ups, and a socket thread knows when an append can wait for nothing. It polls every 16 ms, and every 8 in the last third, ending 5 ms before the write.
Each poll's relayed appends leave in one write, so the relay needs no timer. A clock that is wrong costs an append one pause of 16 ms at most.

Polls stay 8 ms apart while connections are being made, since a checkpoint's client has several round trips to make. They also do when the calls come through a few sockets, since a poll reads only about a megabyte of each.

Twelve logs wrote 113 objects a second and now write 96, which is $0.42 an hour less. The price is that a lone writer who waits for each acknowledgement makes 8 appends a second, and not 10.

## Together

`dense --deployed --check 0/50` on a quiet 32-core machine, alternately. Times are in ms.

| | cores before the burst | steady dollars an hour | append p50 | append p99 | checkpoint p99 | longest write gap |
| --- | --- | --- | --- | --- | --- | --- |
| before | 3.24; 3.00; 3.11 | 7.09; 7.18; 7.15 | 185; 183; 183 | 337; 354; 317 | 1,640; 1,517; 1,863 | 462; 402; 388 |
| after | 2.72; 2.68; 2.55 | 6.67; 6.79; 6.71 | 198; 203; 200 | 350; 352; 342 | 1,617; 1,398; 1,609 | 707; 1,857; 376 |

That left the append p99 at its limit of 350, so two changes followed. **Neither has been timed.**

- Those runs had up to 24 ms between polls, and 8 polls a beat. There are now 10, which by the table costs about 20 thousandths and gains 4 ms.
- The longer beat takes a third of the logs' objects to about 1 MiB. From that size the store's client kept credit for only two hedges, and in a model of that rule 8% of late writes got none.
  That may be the gap of 1,857 ms, since the store stalls one request in a thousand. Such writes can now save up credit for 16 MiB.

`full` was not run. By arithmetic it costs $6.98.

## What else was tried or weighed

| idea | result |
| --- | --- |
| "Try making a job's relay the node that owns most of its writes" | A job swaps its relay for its spare. By arithmetic that relays 37% in place of 67%. In one pair of runs the relay's work fell only from 63 to 56, so the bench's jobs are presumably at good nodes already. It could also draw all the writers of a shared table to one node. Reverted |
| copy a batch once, into the log's buffer | The copies that it would remove are about 25. The slabs must stay, or the collector would copy each log object instead |
| standbys keep log objects unread | At most 70, and a takeover would pay for 15 s of it at once. Not fetching them would save about 60 more, and add a download of 400 MB to each takeover at the whole load |
| "Try reading a column's values in one loop and mixing them in another" | The digest took 174 ns a row against 185 in batches of 13, and 604 against 483 in batches of one. Reverted |
| work out a digest only for a stream's last batch, when it is packed | At most 50, and half of the rows are in batches too large to hash on the loop |
| two shards a node | About 130 and $1.20 an hour, by the cost of a log object. [Takeovers are longer](../log/shards-per-node.md) |

A log object costs about 2.8 ms whatever its size, mostly in its five requests. That, the warm connections and the pings are about 400 that do not grow with the load.
