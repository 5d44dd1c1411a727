This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line.

# What a fault adds to a wait

Three kinds of run, all `--deployed`. *Whole* is `dense-kill` with its burst at 35 s, on the quiet 32-core machine. *Half* is half of that load on three nodes of 3 cores,
with 7 for the store and the load, which fill them in a burst. *Separate* is the whole load on six VMs. Every figure is one run, and later builds have cheaper bursts too,
so a gain belongs to a change only where a trace shows it.

## The bench struck late

It asked who owned the hot table at the moment of the fault. In a burst that took 0.4 s, so a kill that was due 0.2 s in came at 0.6 s. It now asks a second ahead.
Earlier figures for `dense-kill` have the later kill.

## A kill

| seconds into the burst | floor | whole, killed late | half, before | half, last |
| --- | --- | --- | --- | --- |
| killed | 0.2 | 0.59 | 0.2 | 0.2 |
| counted dead | 0.3 | 0.75 to 0.78 | 0.40 | 0.32 |
| shards served | 0.45 | 1.01 to 1.23 | 0.53 to 0.98 | 0.53 to 0.78 |
| seal p99 | 0.55 | 1.89 | 1.48 | 0.82 |
| checkpoint p99 | 0.75 | 2.09 | 1.61 | 1.13 |

The floor allows 0.1 s for the dying process to close its sockets, four trips to the store for the takeover (list, read the end, claim, list) and three for the checkpoint.
It assumes cores to spare. In the whole run both survivors were full for two seconds, so the wait is the burst's CPU over 8 cores. What the fault adds to that is the
victim's wasted work, and second handshakes. The shards went two and two in every run.

Not built: reading the log's end beside the first listing would save one trip, and cost a dozen wasted reads for each shard. Telling writers of the new owner later than
checkpoints looked promising in the whole run, but a trace of each log object showed seals in the first or second one.

## A frozen node

The heirs serve 1.45 to 1.55 s after the freeze. The slowest checkpoints came 0.6 s later still, and had made one request fewer than the rest: they had dialled the
frozen node just as it stopped, and waited 2 s for its `hello`. That is now 1.5 s. Any shorter, and clients in a crowd of handshakes would add to it.

| half | that group's seals end by | checkpoint p99 |
| --- | --- | --- |
| 2 s | 2.44 | 2.48 |
| 1.5 s | 1.90 | 2.13 |

The whole run, with the late freeze and the 2 s, gave 3.11 s.

## An heir that passed its turn

[The loop](recovering.md#a-full-heir) had two parts. One of only two heirs now always inherits, and where an heir does pass, its stand-in has followed the log. And a node
halves its capacity after 60 s, not 6, if its cores are busy. A test then showed a third: with every log write hanging, the one node that had something to write took
its idle peers for sound ones. So the 6 s also need another log to have moved meanwhile. The run on separate VMs that cost 30 s was not repeated.

## A cold restart

| seconds from the processes' start | whole |
| --- | --- |
| replays begin | 3.2 |
| shards served, port open | 5.0 to 5.7 |
| half of the waiting writes stored | 11.8 |
| checkpoint p99; the last | 16.3; 17.1 |

**The aim of 10 s is missed.** From 5 s on every core is full: 6,000 handshakes a node, 16 s of rows and a burst, in code that is not compiled yet. The optimizing
compiler takes about 30%, and first touches of the heap 12%. The last half run took 13.5 s. Nodes of 2 cores were not run.

| change | gain |
| --- | --- |
| [Joining a backlog](../shard/backlogs.md) | None could be shown on separate VMs. The log had just ceased to be compressed, and there the replays then took up to 10.5 s of the link |
| The warm-up waits 45 s on a node that took shards back | It had run for 5 to 8 s, from 2 s after the port opened |
| A replay makes each read's future when the read begins | They were all made at the start and grew old, so the collector kept every object that passed through them: 2.1 GB after one separate replay, in pauses of 250 ms. In a half run, which has under half the bytes, it is now 0.3 GB, in pauses of 35 ms |
| Opening the port before the replays end | Not kept. The first acknowledgements came no sooner, and the last checkpoint came at 20 s against 17 s. The warm-up also ran in that trial, so it is weak evidence |

I suspected that clients were not resuming their TLS sessions. They do, across a restart too. The signatures are for clients that had no session with that node.

## The history check's waits

Two runs on separate VMs had three floods, ballast and seven faults, two of which killed every node. The longest wait with no fault on had been 10.5 to 15.6 s, against
a limit of 10. It was now **9.4 s in one run and 15.0 s in the other,** where 40 waits of 53,904 passed the limit. So this is not mended.

Takeovers are not the cause: each took under a second, and every shard was served within 5 s of a start. In the second run one node had its four cores full for 15 s after
a restart, while a peer with as many shards used under two, and the longest waits fell in that time. After the next restart the same node stood still for over 1.2 s, and lost its shards.
It looks like uncompiled code on a slow machine, but I have no profile of it. A node with busy cores now keeps its shards for a minute, which does not help here.
