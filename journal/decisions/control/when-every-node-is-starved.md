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

## Real nodes again: the roofline, and what jobs add

Six real nodes, after the one beat and the spare connection, still serve 18 and 19%. These are single runs on a crowded machine, and each read a tenth of the tables back without fault.

**The roofline.** A calm node uses 450 ms of CPU a second, and a crawling one gets 120. At the calm price that buys 27%. Joined backlogs are cheaper: the best four seconds of a recovery
stored 416,000 rows a second on three cores, or 108 ms for a node's usual second of rows, with merges put off. So 60% needs 65 of the 120 ms for joined rows alone. A stream joins only after an answer, and the median append waited 22 s.

**The simulator was not too kind: its crawl is milder.** Its nodes are 52% busy when calm and get 20%. Nodes that are 86% busy and get 24% serve 24%, and are back in 55 s. `KnownStarvationTest` is that run.

| ms a second, for each node | calm | crawl's first half | second half | what a profile of the crawl adds, in shares of all samples |
| --- | --- | --- | --- | --- |
| socket thread | 132 | 34 | 34 | reading and checking frames is only 6 to 8% |
| protocol thread | 83 | 21 | 21 | the tick's look round is 7 to 9%, and appends 1% |
| the store's two threads | 86 | 16 | 19 | parsing XML is 2 to 4% |
| worker | 43 | 10 | 13 | packs 5%, and helping with handshakes 3% |
| handshakes | 2 | 8 | 11 | about half is signing |
| background, cache and scan pools, 96 threads | 41 | 13 | 16 | stopping for the fault's signals is 4 to 7%, over all threads |
| compiler | 15 | 4 | 5 | |
| collector | 13 | 5 | 9 | |

The largest waste that I could remove comes from the jobs. Each finds its relay silent, asks its spare for the routes, and dials further nodes. A node's open files went from 580 to about 900.

| option | served | back in, s |
| --- | --- | --- |
| none | 18%, 19% | 19, 20 |
| no second small append behind one that is suddenly late | 23%, and 14% when the nodes got a tenth less CPU | 17, 31 |
| a job tries no other node, not even its spare, while it has a connection | 35% | 9 |
| both | 32% | 9 |

Both are in "Try fewer dials and small appends while every node is late", and **neither was kept.** The first, my first guess, shows no clear gain. The second only bounds the gain: by the code, a frozen
node's jobs would wait about 6 s for their connection to be given up, and would never leave a relay that is merely slow. I did not measure that, nor part the spare's cost from the dials'.

A job cannot tell one late node from six. The placer can, so next I would have a job dial past a slow relay only once the routes show that relay emptied. Even the bound is far from 60%.
