# Between bursts a node pays for waking: an account of three nodes, and five changes

## The problem

Three nodes used 3.2 to 3.9 cores between bursts on `dense --deployed`, against an aim of 1.8. **The aim is still missed.**

## The account

Twenty steady seconds of a whole `dense` on a Zen 5, under async-profiler with kernel stacks. Figures are thousandths of a core for all three nodes. The floors are
those of [one node's append path](append-path.md#the-roofline) and of [the earlier account](steady-cpu.md), scaled to these rates. They are estimates.

| stage | cost | of which | floor |
| --- | --- | --- | --- |
| writing acknowledgements | 432 | waking the client, which on loopback the writer pays for, 140 | 130, at one write for a job's flush |
| polling, receiving, TLS and timers | 406 | | 130 |
| frames, unmasking and sessions | 309 | unmasking 84 | 100 |
| passing appends on, at the relay | 145 | | 50 |
| checking rows, and their digest | 128 | the digest 85 | 90 |
| the loop | 296 | applying 95, admitting 53 | 70 |
| pings and reviews | 86 | | |
| encoding the log, and waking for it | 123 | | 40 |
| the standby's decoding and applying | 136 | | 60 |
| the store's client | 553 | 308 remain at a fifth of the rows | 150 |
| packs and passes | 438 | Zstandard 180 | about that |
| the collector; the compilers | 83; 62 | | |
| other | 95 | the disk cache 25 | |
| **all** | **3,290** | Java 1,750, native code 770, the kernel 710 | **about 1,500** |

A fifth of the load took 1,240 without the compilers. So about 750 do not depend on the load at all. A request to the store costs over 0.3 ms whatever its size, and a ping over 1 ms, with no
frame standing out. My reading is that a thread which wakes a few hundred times a second runs everything from cold caches. No hardware counter confirmed that. It led me to remove wake-ups and writes, and not instructions.

## What each change gains

Three nodes with a fifth of `dense` shared four cores with the load and the store, on a crowded machine. Whole runs of one build differed by 40%. So a trial build **switched each change on and off
every three or six seconds,** and the scheduler's count for each thread was sorted by slot. That is one run of 72 s. The mask's figure is from profiles of two runs.

| commit | threads | without | with | at the whole load, by arithmetic | price |
| --- | --- | --- | --- | --- | --- |
| Hold a crowd's acknowledgements until they are late | sockets | 581 | 544 | 200 less | the median append, 15 to 27 ms |
| Poll a crowded node's sockets every 8 ms, and relay at once | sockets | 593 | 532 | 60 less | about 4 ms on every append |
| Send a log's read-backs on the log's own connections | the store's | 376 | 337 | 40 less | 8 more warm connections |
| Give background work to the thread that ran last | background | 110 | 102 | 10 less | |
| Unmask through a handle that is always inlined | its own frames | 6.7 | 4.0 | 35 to 65 less | |

- **Acknowledgements.** [An earlier entry](fewer-socket-writes.md) turned this down for its median. Now it applies only where a socket thread has 32 connections waiting, and a job's last
  acknowledgement is never held. A model gives 1.15 writes for a flush in place of 2.23, a p50 of 175 ms in place of 148, and the same p99. The sessions' tick ends the hold, so it needs no timer.
  The trial build took 8 connections for a crowd.
- My first version also held those of a client that had further appends under way. `FloodTest` then found two namespaces' shares uneven, at 0.42. Such a client may be waiting for its allowance, so it keeps the short hold.
- **Polling.** A relay's timer made it write at every second poll. Now it only keeps 3 ms between writes, so with polls of 8 ms it writes as often as before, and at once.
- **Read-backs** went from the log's store thread to an upload thread and back. They were also what kept the upload pools warm before a node's first pack, so they still tell those pools.
- **The mask.** In a loop, 10 kB took 995 ns with trap limits of 0 and less inlining, and 515 under the JVM's own flags. Through a `VarHandle` it takes 411 and 212. A loop over two byte arrays took 354 under the JVM's flags, and **14,900** under those others.

## Together

Alternating whole runs at a fifth, over their last 30 steady seconds. The new build also has an hour of other changes. The loop, which nothing here touches, shows the machine's speed.

| build | the loop | sockets | the store's client | a typical second's append p50; p99, ms | append p99 of the run, with its burst |
| --- | --- | --- | --- | --- | --- |
| new | 174 | 398 | 254 | 157; 247 | 375 |
| old | 145 | 345 | 221 | 139; 242 | 280 |
| new | 178 | 398 | 258 | 160; 248 | 520 |
| old | 195 | 503 | 308 | 143; 243 | 357 |

Against the loop, sockets and the store fell by 4 to 13%. The raw figures show no gain. The last column is worse in both pairs, and is set by one second in which four cores serve a burst, its load and its store.
A third run of the old build had 693 there.

The whole `dense` on quiet Zen 3 machines took **3.15 to 3.45 cores** with these changes, and 3.3 to 3.5 in an earlier series without them. Append p50 rose from about 155 to 181 ms, and p99 was 320.
So they gain about 0.1 cores, within the spread of runs, where my arithmetic above promised 0.35. The two series did not alternate, and I do not know where the rest went. Giving the JVM its own trap limits back then gave 2.82 to 2.96.

## What gained too little

| idea | result |
| --- | --- |
| "Read the answers to a sweep's touches together" | The upload threads took 130 without it and 130 with it. Keeping connections warm is most of the 54 that they still take |
| "Hash plain columns in a loop of their own" | 163 ns a row against 186, in one noisy pair. That is 0.01 cores, for a rule written twice |
| the JVM's own trap limits | 1,091 against 1,242 outside the compilers, while Zstandard, as a control, fell by 5%. The compilers took a quarter more. This understated their gain at the whole load, and a node now has them |
| those limits with `-XX:-C1ProfileBranches`, in training too | 1,249. I hoped to keep untaken branches and regain vectorized loops. A loop did gain, but the compiler was still at 0.97 cores after a minute |
| fewer log objects, written on a fixed beat | In a model, one in 120 ms has a p99 of 270 ms against 261, for 14% fewer. A beat of 100 ms gives 254, for 3% more. Not built |
| large jobs go straight from 32 KiB a second | About 25 by arithmetic, for more handshakes after a takeover. Not built |
| copy a batch once | Every copy and every clearing of memory in a node, TLS, packs and the collector included, is 208. Those that this would remove are about 50. Not built |
| standbys keep log objects unread | At most 136 and part of the collector. A takeover would decode 15 s of log on average, while cores are scarcest. Not built, and not timed |

## A trap in measuring

On four cores, three nodes' warming up lasts 30 to 50 s into the load, and in one run for over 100 s. The optimizing compiler then took 0.06 cores in one run and 0.63 in the next, of one build. Compare threads, and not whole nodes.
