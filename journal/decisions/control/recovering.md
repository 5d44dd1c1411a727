# What kept a recovery from ending

*What kept a recovery from ending?*

[The first look](cold-restart.md) left write gaps of a minute after a 10 s outage, and checkpoints of 24 to 31 s after one death. Slow machines
do not explain that: the same machines carried the load before the fault. So I looked for work that a backlog itself causes.

## How it was measured

*Small* runs had three nodes of 2 cores, the store and a third or a quarter of the load on one 8-core VM, `--deployed`. The load takes up to three of
those cores while it reconnects, so the machine is full. *Whole* runs had the whole load on six VMs, with each node held to 4 of its 8 cores. Builds differ
in other work too, and VMs differ from each other, so compare only within a row.

## After every node has died

| what the timeline or profile showed | cause | now |
| --- | --- | --- |
| Three idle seconds in each start | Eight buckets were tested one after another | The first, and then the rest together. Replays begin 4 s after the start, not 6 |
| Half of the handshakes' CPU was RSA, though most clients had a ticket | Netty takes a ticket when it makes the engine, and uses it once. The first refused try, or our hanging up, would spend it | The engine is made once the socket has connected. A starting node keeps clients waiting |
| Handshakes ran for 15 s, and seals took 30 | Clients gave up after 5 s, so a longer queue serves those that are about to leave | The newest go first after 3 s. The Java client waits 20 s on a socket that was accepted |
| Up to 13% of a node went to following its peers, with its own clients waiting | Following began 6 s after the start, whatever else there was to do | It begins after 2.4 s without a backlog |

The four went in together, so only the first has a gain of its own. I did not count resumed sessions afterwards.

| run, and machine | longest write gap before, s | after | checkpoint p99 before, s | after |
| --- | --- | --- | --- | --- |
| a third | 40.8 | 34.0 | 34.3 | 27.5 |
| a third, alternating | 48.5, 46.1, 42.4 | 35.9, 31.3 | 42.9, 39.4, 36.4 | 26.7, 24.5 |
| a quarter | 40.9 | 31.5 | 33.0 | 25.2 |
| a quarter, alternating | 41.5, 33.1 | 26.6, 23.0 | 34.4, 26.7 | 20.2, 17.7 |
| whole | 88, on other VMs of 4 cores | 40.5 | | 30.3 |

The gap includes the 10 s outage. **The aim of 10 s from the start is missed:** it is 13 to 26 s in the small runs, and 30 s in the whole one. There the nodes
had their shards after 8 to 10 s, of which up to 5.8 s was replaying. Then 20 s of writes and 18,000 handshakes were due at once, in processes whose compilers took a fifth
to a third of the CPU. I doubt that trimming will close that. Shorter replays need more frequent packs, which [cost CPU all day](../shard/encoding-once.md).

## Swamped or cut off

Both look like unanswered pings. Waiting 29 s in place of 4.8 s whenever there had been a burst or a death only made real cuts slow.

| evidence | verdict |
| --- | --- |
| The kernel still accepts connections | Not built. So does a proxy that has lost its far side |
| The node pings itself | Not built. It meets one socket thread of several, and fails for good behind a broken proxy |
| The node times an empty task through its loop, each socket thread and the handshake threads, and says so in its heartbeat | Kept, as `Lag` |

Silence now counts towards the 4.8 s only while neither end lags, and an answer that is seconds late still counts as an answer. In `IsolationTest` a cut just
after a death is acted on within 6 s, and swamped nodes keep their shards for as long as they are swamped. The price is that a cut between swamped nodes waits until they are not.

## A full heir

In a burst each node is full by turns, so letting a full heir pass its turn gave a survivor shards that it had not followed. Now only one that has failed
lately passes. In the whole kill each survivor took two, in 0.4 to 1.1 s, where one had taken four in 2 to 9 s.

| checkpoint p99, s | before | after |
| --- | --- | --- |
| killed: a third; a quarter | 3.1; 2.0 | 3.7; 1.4 |
| frozen: a third; a quarter | 3.9; 3.6 | 4.3; 3.0 |
| killed, whole | 24 and 31, on other VMs of 4 cores | 12.9 |
| frozen, whole | 17.5, on other VMs of 4 cores | 30.4 |

These are single runs, and the small ones show no gain: no heir had passed in them. In the whole kill both survivors used nearly all their cores from the
moment of the burst. **1.5 s is missed by far.** Fourteen seconds after the kill one of them was silent for over 1.2 s, heartbeat included, and lost three shards. I suspect a
collection, but had no log of those. In the frozen run they reached 0.76 s.

**The frozen run shows a loop that is still there.** Four seconds before the freeze, one node had fallen behind, halved its capacity, and begun to hand on two of its shards. So it had "failed
lately", and passed its turn. The other survivor took all five shards, in up to 11.8 s, and then served ten of the twelve. Sparing one of only two heirs sinks the other.
I would try next: an heir passes only if more than half of the heirs are sound, and a full node is not halved when its cores are simply busy. Neither was tried.

## Two waits for a frozen node

In one small run the hot table's checkpoint took 7.6 s, and the last four were idle. Freezing each node at each moment of a simulated checkpoint found one cause, and reading
the code another. I do not know which that run met.

1. **The heir was the last to know.** One survivor told a client of the new owner. The heir, 5 ms behind, answered `moved`, naming the frozen node, and the client
   believed the later word. Both clients, and nodes, now ignore a hint to a node that has dropped out of the routes. That checkpoint went from 4.6 to 1.5 s of simulated time.
2. **The go-between froze.** Pings are late in a burst, so nodes send calls through a third. Nothing watched that one, so the call waited 7 s for its connection to be
   replaced. It now fails and is sent again within a second (`FrozenRelayTest`).

With both, two small runs gave a p99 of 3.7 and 3.5 s, and the hot table 4.1 and 3.7 s. That is no gain that such runs can show, and the aim of 2.5 s is missed.
