# A flood gets the time that other tables leave

## The problem

At twice the capacity, other tables' appends waited 1.5 to 2.6 s at the p99 in the simulator, and their burst took 5.6 to 6.6 s. The limits are 2 s, and twice the calm burst's 3.3 s.
[Earlier tries](../control/when-every-node-is-starved.md#bystanders-in-a-flood) had looked at memory and at the sockets' bytes.

## The cause

I printed each simulated thread's share and longest queue for every half second, and timed the other tables' appends at the relay, the owner and back.
Their slowest spent two thirds of their time outside the owner's log, in socket threads' queues. Those threads need 23% of a core for the normal load alone, and got 25 to 30%.
A third went to packs, which [move to normal priority](the-node-pulls.md) once anybody waits for memory. So the flood's own work pushed the others aside.

That priority dates from when a full node read and refused appends. With credit, a flood is let in only as fast as it is packed. Packs that yield therefore slow the flood, and nobody else.

## The options

Seeds 1 to 3 of `TroubleTest`'s flood. Every row stored 1,850 to 2,010 batches a second. The code of the first five is in "Try holding a flood back by the rows under way, and by the node's lag".

| change, by itself | others' append p99, s | their burst, s |
| --- | --- | --- |
| none | 1.5 to 2.6 | 6.2 to 6.3 |
| greedy tables wait while 600 KB are promised or in the log's queue | 1.3 to 2.8 | 6.4 to 6.7 |
| greedy tables wait while a socket or handshake queue is 40 ms late | 1.5 to 2.0 | 5.0 to 6.3 |
| packs keep their low priority until memory is three quarters full | 1.0 to 1.1 | 4.0 to 6.4 |
| that, with either of the two rules above | 1.0 to 1.1 | 3.5 to 6.5 |
| that, and a waiting job hurries those that hold its memory (ten seeds) | 0.9 to 1.5 | 3.5 to 5.2 |
| that, but packs rise when a table waits with less than a turn of rows | 1.4 to 2.2 | 4.8 to 5.9 |
| in place of that, they rise when half of the tables wait | 1.0 to 1.3 | 4.1 to 4.9 |

The burst of 6.4 s was one checkpoint. A background pass held the memory that it needed, and its slices were due 5 s later, behind every pack.

A change to the logs then shifted the draws, and one seed in five missed the burst's limit again. So I went on, from that last row. The calm burst now took 2.7 to 3.0 s.

| change | seeds | others' append p99, s | their burst, s |
| --- | --- | --- | --- |
| none | 5 | 1.1 to 1.6 | 3.8 to 5.2 |
| lost: checkpoints' passes rise to normal priority in a flood | 6 | 1.1 to 1.9 | 4.3 to 7.5 |
| by itself: a flood's packs are due after 15 s, not 5 | 3 | 1.0 to 1.7 | 3.7 to 5.7 |
| by itself: a flood is not let in while checkpoints share busy workers, for 5 s at most | 6 | 1.1 to 1.9 | 3.1 to 5.1 |
| both | 6 | 1.1 to 1.9 | 3.1 to 5.1, with two seeds 0.7 s quicker |
| **as kept:** both, with 10 s. Packs rise only for more than half of the tables, once a sixteenth of the memory has been counted | 10 | 0.9 to 1.5 | 3.6 to 4.3 |

The older rule, that a flood leaves half the memory free for checkpoints, hardly bit here: with four buckets each sees more room than the node has. And the first line to wait had been
"half of the tables", since none had been counted yet. As kept, the cluster stores 1,870 to 1,950 batches a second, against 1,910 to 1,990 at the start. None of this has been run on real nodes.

## Wrong guesses

- **That rows on their way were the cause.** Bounding them gained little, and a bound of 300 KB raised the p99 to 4.6 s: with the flood held back, quiet tables looked the greediest.
- **That memory would fill if packs fell behind.** With few tables it does not, since each waits at a sixteenth. In `CascadeTest`, where every table's load doubles, packs then never rose.
  It served 92% in place of 98%, and did not recover. Where most tables wait there is nobody to spare, and late socket threads do more work in each read. As kept it serves 97% on two seeds.

## Still open

- A flood into more than half of a node's busy tables slows the rest as before.
- Until memory is half full nothing holds a flood back. Those first seconds now have the worst waits, of up to 1.7 s.
- In `CascadeTest` appends' p99 is 13 to 14 s on two seeds. It was 5.5 s on one seed before, but other changes came in between, so I do not know how much of that is this one's.
- The shifted draws made `StallTest` find an older fault. `Budget` keeps nothing back for an ask that waits, so small appends can starve a larger one at the port, and a joined backlog is such a one.
  [It is mended](../../bugs/server/small-asks-starve-a-large-one.md), and the story has its old load again.
