# What a starved or flooded cluster spends its time on

## All nodes crawl

The simulated `all-crawl` served 52%. I added up its processor time by kind. Requests to the store took 22%, at 108 a second for each node, and frames 19%.

- Every ping is late, so every peer is suspect, and each node read each neighbour's heartbeats as fast as it could. Yet a slow node waits up to 18 s before it believes them.
- A late stream had two appends under way. They are answered together, so the first then carried the whole backlog, and the second one second's rows at the same price.

| change, each added to the one above | served |
| --- | --- |
| none | 52% |
| a slow node reads heartbeats four times in its allowance | 58% |
| one append under way after one that took 2 s | 63% |
| **as kept:** a slow node writes no heartbeat while its last is under way | 62, 63 and 66% on three seeds |
| lost, in place of that: it also gathers its log writes and beats up to 1.2 s more slowly | 67% |

The last is in "Try slowing a starved node's log writes and heartbeats". Longer gathering alone gained nothing (58%). Slower beats could get a single busy node taken for dead.

**Real nodes did not follow.** On a crowded machine they served 15% before, and 12 and 16% with the last row. The normal load there took 1.7 to 2.0 of their two cores, so the crawl left them
a quarter of their need, and not a third. A quiet machine served 20% as kept, against 19% before. A profile on the crowded one showed where the time went.

| share | what |
| --- | --- |
| 14% or more | stopping and waking idle pool threads ten times a second. That is the price of the fault's signals, which a machine that is merely short of processors does not pay |
| 8% | the node's own look round at each tick |
| 27% | the socket thread |

The thread that sends log writes ran about once in 400 ms, so requests took 2 to 4 s, and a quarter of the slow ones were heartbeats and probes being written. In one run some logs
made no progress for the whole 30 s. I did not find why.

## Bystanders in a flood

Other tables' appends wait about 2 s at the p99 in the simulator, and their burst takes 4.3 to 5.6 s, against a limit of 4.9. That was [mended later](../shard/a-flood-gets-what-is-left.md). What I learned:

| guess | result |
| --- | --- |
| They wait for memory | No. None waited over 200 ms |
| They queue behind the flood in the sockets | Partly. Bounding promised rows to a 64th or a 200th of the memory took a usual second's p99 from 1.3 to 0.7 s, left the peaks, and cost 2 to 5% of the rate |
| The burst's handshakes starve | Perhaps. At normal priority the burst took 4.5 and 4.7 s, against 4.3 and 5.6 |
| The peaks are slow log writes | Yes. The simulator sent packs on the log's thread, which a real node does not. It now has a second thread too, but the figures hardly moved |

Three of about a dozen runs set a node aside, 20 s or more into the flood, when the flood had become its usual load. One then needed 41 s to recover, and not 22. A node now reports
that writers wait there for memory, and its late answers then count for nothing. None of three seeds moved a shard afterwards.
