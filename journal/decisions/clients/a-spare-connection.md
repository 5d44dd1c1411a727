# A writer keeps a spare connection

**It gained in the simulator and in small real runs. At full size [no gain was shown](#at-full-size), so the slow kill is not explained in full.**

## The problem

With a kill in the burst, the longest gap in a table's writes had risen [from 1.9 s to over 3](../speed/a-burst-on-three-nodes.md#what-is-left). I logged every step of each call that took over 0.6 s, in
`dense-kill --deployed` at a quarter and at a third of its size, on five cores that the nodes, the store and the load shared.

| seconds into the burst | a run that went well | one that did not |
| --- | --- | --- |
| killed | 0.2 | 0.2 |
| counted dead | 0.5 | 0.45 |
| shards served | 0.75 | 0.7 to 0.85 |
| a job of the dead node waits for `hello` | 0.3 | 1.2 to 2.3, and many then dial a third node |
| longest gap | 0.65 | 4.7 |

**At that size, the new part was the handshakes.** The release's jobs had a connection to every owner, so a kill cost them none. With [one connection](a-job-has-one-connection.md), 2,000 jobs dial just when
two nodes have three nodes' burst. By arithmetic that is about 3 core-seconds on a Zen 3. A dial that waits for 2 s is followed by another, so it feeds itself.

**The late notice was mostly the bench's.** It asked who owned the hot table at the moment of the fault, through a handshake in the burst. A kill that was due at 0.2 s came at up to 1.45 s.
[This had been mended once](../control/what-a-fault-adds.md#the-bench-struck-late), on a line that was never released. Earlier figures for kills and pauses have the late fault.

## The options

The finite simulator shows the same. Three nodes lose one 0.2 s into the burst. Figures are p99s in seconds, for seeds 1 to 3.

| | kill: appends | kill: burst | freeze: appends | freeze: burst | share served while six nodes all crawl |
| --- | --- | --- | --- | --- | --- |
| one connection | 1.1 to 1.2 | 5.0 to 5.6 | 1.8 to 3.3 | 5.2 to 8.0 | 0.61 to 0.65 |
| a second owner, in use | 0.21 to 0.30 | 3.6 to 4.5 | 1.1 to 1.5 | 3.9 to 4.8 | not run |
| an idle spare, trusted at once | not run | not run | not run | not run | 0.45 |
| an idle spare, used once it is heard | 0.23 to 0.31 | 3.9 to 4.5 | 1.3 to 1.4 | 4.2 to 4.7 | 0.55 to 0.60 |
| **an idle spare, used once it answers within 1 s** (seed 1 for the faults) | 0.23 | 4.2 | 1.3 | 4.3 | 0.64 to 0.68 |

On the five real cores, at a quarter of the size, each figure is one run. The last build also had other changes.

| | checkpoint p99 | append p99 | longest gap |
| --- | --- | --- | --- |
| one connection | 3.2, 7.5 | 0.82, 2.6 | 1.3, 4.7 |
| a second owner | 3.0, 2.6 | 0.57, 0.68 | 1.1, 1.1 |
| the spare | 1.9 | 0.57 | 0.85 |
| the spare, with a freeze | 2.7 | 1.5 | 2.0 |

- **A second owner** is "Give a job that writes to several owners a second connection before it needs one". It is the simplest, and the simulator said that it saved 8% of the cores.
  Real runs said otherwise: the load used 0.95 cores against 0.77. A profile of a node put a socket's read and write at 55 µs and a relayed batch at 10, so it would cost 0.2 cores more.
  The simulator prices a relayed byte too high against a packet.
- **Trusting the spare** is "Keep a job's second connection idle, as a spare that is trusted at once". When every node is slow, the queue of handshakes had been what kept jobs from moving, and so from sending rows twice.
  A spare takes that brake away. So the job now asks it first, and thereby learns what it never could: whether the others are slow too. Dials in that run fell from 300 to 120.
- **Resuming a TLS session at another node** was not built. It saves the signature, about a third of a new connection, and needs nodes to share a secret.

The spare is dialled only after 5 to 10 s of prompt acknowledgements, so a short job, a checkpoint and a cluster in trouble pay nothing. The price is one more handshake for each lasting job,
and twice the sockets. At its limit a node closes idle ones first, and the job then waits twice as long before it tries again. Jobs behind a load balancer keep no spare.

## At full size

`dense-kill --deployed`, alternately on a quiet machine of 32 cores, with the kill on time in both. The later build has other changes too. Times are in ms.

| | checkpoint p99 | append p99 | longest gap | cores before the burst |
| --- | --- | --- | --- | --- |
| one connection | 2,920; 2,558 | 1,088; 958 | 2,363; 2,457 | 2.66; 2.67 |
| with the spare | 2,300; 3,037; 2,998 | 849; 1,100; 1,754 | 1,947; 2,206; 3,279 | 2.75; 2.72; 2.90 |

A third run of the earlier build hung while it created its tables. The spare has the best run and the worst. No full run was traced, and neither was a real run with the spare as it was kept.
So I took a cause that I had seen at a quarter of the size for the whole cause. The spare stays for what it did when cores were shortest, and with a freeze. Trace a full run before building more.

My first suspect is the dying process. With 1.7 GB, its sockets closed 0.2 to 0.3 s after the signal, and its peers knew 0.1 s after its clients. At full size it has 6 GB, and with spares twice the sockets to close.
If that time grows in proportion, it is about a second in which a kill looks like a freeze. [That was refuted](../speed/where-a-kill-costs-time.md): the time goes in the heirs' socket loops.

## Waits that were looked at and left

- A relay refuses calls from the reset until the death is known. The pause is 50 to 100 ms, the news ends it, and the takeover is longer.
- A standby that has left logs unread for a burst's first second asks for up to 24 objects of each at once, as the simulator confirmed. Four shards can so need 96 connections, where 24 are kept ready
  for log writes. Giving `Replay.advance` a window of four ends that. It would save a handshake with the store, was not timed, and stayed out since its run of the seeds did not finish.
- The checkpoints' tail seems to be the burst's work on two thirds of the cores, which no change of order shortens. Whether heirs read cold packs was not measured.
