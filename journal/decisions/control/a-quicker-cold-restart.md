# A quicker cold restart: fewer round trips, peers first, and no referees

*Why did a restart of every node stop writes for half a minute, and what is left of that?*

## The problem

After every node had been killed and wiped under the reference load (`cold-restart`), some table took no write for 22 to 45 s beyond the outage. The aim is 10 s.
Earlier profiles blamed uncompiled code. On a quiet machine, though, the nodes used only one or two of their four cores for the first 15 s. They were waiting.

## How it was measured

*Small* is one node of 2 cores with a sixth of the load, on a crowded machine. The same build varies by about 2 s there, and it has no relays or referees.
*Full* is the workload itself on a quiet 32-core machine. *Simulated* is `KnownStarvationTest`'s restart of four nearly full nodes, which is exact for one seed.
A node now logs how long each phase of its start took, and `scripts/timeline` prints that.

## What each change gained

| change | measure | before | after |
| --- | --- | --- | --- |
| [Catching up](a-node-earns-its-load.md) holds back chores and the warm-up | small: gap beyond the outage | 20.0 s | 11.4 s |
| The buckets are tested side by side, and so are each test's parts | small: that phase | 2.6 s | 1.5 s; 1.3 s at full size |
| A late read of those tests is sent again after 300 ms | the same phase, in a run that met one of the store's stalls | 3.6 s | not met again in two runs |
| Peers' handshakes go first, and are answered during the replay | simulated: append p99 | 28.6 s | 8.5 s |
| No referee is asked if all have refused a dial and have new runs | dials by a client of two nodes, in a unit test | 2 | 1 |
| Training freezes the surviving node for 3 s, for a backlog and a crowd | small: methods compiled without a profile in the first 10 s | 76 | 83: no gain shown |
| A backlog does not pause for checkpoints, as a flood does for up to 5 s | not measured alone | | |
| A tablet's first batch of 1 MiB or more goes ahead of waiting passes, with which it shares the workers | not measured alone; found by reading, in search of the last tables' 5.5 s | | |

With the first, second, fourth and fifth, and other work on appends and passes, a full run had a gap of **16.6 s beyond the outage,** against 23.4 s before. The nodes listened after 4.4 to 5.1 s: the JVM took 0.45 s,
the buckets 1.3, wiring 0.3, joining 0.5 and the replay 2. Half of the streams had an answer 11 s after the outage, and the last table 5.5 s later.
The small run, with every change and cheaper appends and passes, had 7.7 s, and 12.0 s on a slower minute with a third less memory for rows.

A later full run, whose host withheld four cores, had 24.8 s. It also showed the nodes still at 3.7 cores for 12 s after the backlog was stored, with appends waiting 1 s. The chores that had been held back
and the background warm-up had all begun at once. That warm-up now waits 10 s more, and rests between its bursts. This has not been timed at full size.

**Peers first was the surprise.** In the simulator a tenth of the streams stood still for 30 s, and recovered one by one. A relay's connection to the owner had waited behind the clients'
handshakes, the relay had given the owner up, and each job then needed a dial of its own, for which it has a budget. A node now offers the application protocol `tidewater-peer`.
The port sees that in the first message, which is not encrypted. Anyone can claim it, so it grants nothing but a place in a queue of 512.

**The referees.** A client that meets only unknown runs asks the nodes that it knows, to keep off a copy of the store. After a full restart each of those is as unknown as the first.
A refused dial alone is too weak a proof of that, since a firewall can refuse. So the greeting must also name a new run at each refused address, and this must hold for every other member.
In a large cluster a client will not have tried them all, and asks three as before.

## What did not help

Each is one small run, against 11.0 and 10.0 s for the same build.

| option | gap beyond the outage | |
| --- | --- | --- |
| `-XX:+AOTCompileEagerly` | 14.4 s | The quick compiler used 5.5 core-seconds in the first 10 s, against 3.0 |
| `-XX:-AOTReplayTraining` | 11.3 s | |
| `-XX:TieredStopAtLevel=1` | 12.1 s | The optimizing compiler already gets almost nothing while the crowd is served |
| A table's first turn ignores what is kept for quieter tables | | `FloodTest` showed the rows overshooting their memory |
| A table's first turn counts as quiet | | `FloodTest` showed a real flood crowding out a quiet table. A table that has had no turn already goes before those that have |

I expected training on a restart to be the largest gain. But the old training run already covered 99% of the 12,000 methods that a restart compiles. The cost is the compiling itself:
JDK 25 keeps profiles and no code, so the quick compiler needs 3 core-seconds on one thread, and a fifth of the other samples are in the interpreter. The collector took 0.3 core-seconds and
page faults about 2% of the samples, so neither was touched. The protocol thread was a quarter busy, so I left the order of its queue alone too.

## What is left

From the port's opening, a node has about 20 core-seconds of work before half of the streams are answered, and handshakes are the largest part. Two ideas were not built:

- **Shake hands while the cores are idle,** during the first 2.5 s. That needs the port bound before the node knows whether it will warm up, and clients that wait longer for a greeting.
- **Dial only one node after a refusal.** A client that is kept waiting for 2 s dials the others too, and about half of the handshakes seem to be such spares. But the node that binds first would then keep most clients.

`KnownStarvationTest` keeps both expected failures about restarts. Its nodes have a quarter of a core, of which the steady load takes 78%. After a restart of all four, the replay and one handshake
for each job take 4 s of a node, and the backlog drains at the remaining 22%. So the p99 is 8.5 s where the test asks for 5. After a third of the nodes restart, appends now meet their limit on the first seed
(7.6 s against 10), but the cluster needs 57 s to be calm, against 40. Both need cheaper work, and the simulator's prices are still those of 0.4.
