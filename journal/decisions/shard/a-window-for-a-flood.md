# A window for a flood

*Why did other tables wait for seconds in an overload on real nodes, when in the simulator they did not?*

## The problem

In `overload-twice`, other tables' appends had a p99 of 9.5 s. The aim is 2 s, and [the simulator met it](a-flood-gets-what-is-left.md).
I ran it on two small nodes that shared one core, and listed the other tables' p99 for each second. The waits had two causes.

1. **The flood's first five seconds.** Nothing held a flood back until half of `row-memory` was used. Until then the nodes took all that the connections' allowances and `request-memory` let in, in appends of 4 kB.
   The core was full, and every quiet append waited behind those bytes in the sockets, the loop and the log.
2. **A split.** In two runs of three, the placer split a shard about 25 s into the flood. The node then said nothing for two seconds and was taken for dead, and appends waited 4 to 8 s.
   A flood's writers are held back, so its load measures less than it is, and the cluster did not look full. I did not trace what the node was doing; rebuilding both halves' unpacked rows is my guess.

## The changes

No shard now splits for its load while most nodes have writers waiting for room. No node could take the half anyway.

`FloodWindow` limits the bytes that the busiest tables may have on their way to the log. It starts when a task has waited 60 ms for the node's loop or a socket thread.
It shrinks by a fifth at each tick at which tasks still wait, down to 512 KiB, and grows by a tenth at each other. Appends that must wait stay in their jobs, which join them into larger ones.

It is driven by the node's own queues, and not by the time that an append takes, or a slow store would shrink it. It also holds nobody back:

- if no quiet table is writing, so a backfill alone is as quick as ever;
- while the busy tables have had less than all the others together, so a hot table is not delayed by a burst;
- if most tables are busy, or the node is catching up after a takeover.

## Measured

Two real nodes on one core of a crowded machine, with the trouble cut short at second 61. Each row is one pair of runs, without and then with the window. The nodes could store about 120,000 to 280,000 rows a second, as the host's speed varied.

| rows offered a second | others' append p99, s | the burst's p99, s | rows stored, in normal loads |
| --- | --- | --- | --- |
| 400,000 | 6.8, with a split; 4.2 | 3.5; 7.4 | 4.0; 3.8 |
| 300,000 | 3.1, with a split; 0.93 | 2.2; 2.5 | 7.8; 7.5 |
| 300,000 | 1.28; 0.96 | 1.4; 1.9 | 8.5; 9.3 |
| 520,000, with no splits in either | **2.2; 1.1** | 3.4; 3.5 | 6.2; 6.7 |

The last row shows the window alone, at over twice the capacity. In the first row's second run the host was at its slowest: the calm load took 0.84 of the core, against 0.37 at best.
**The burst was no quicker in any pair, and slower in all four.** These runs came before the last of the three exemptions. Without it, the simulated burst beside a load that doubles in every table took 20 s and not 14.

In the simulator, whose nodes have a hundredth of the memory, five seeds gave 1.12 to 1.77 s with the window and 1.31 to 1.79 s without.

## Still open

A flood into most of a node's tables delays the rest by 10 s, as before. The window did not help there even without its exemption (10.3 s against 11.3), and I did not find where those appends wait.

## When every node is starved

One run of `all-crawl`, on four real nodes and two cores, served 51% of its rows and lost no claim. The nodes got 47% of the CPU that they use when calm, so rows were in proportion to the CPU that was left.
The aim of 60% needs a cheaper append, or more joining of backlogs. The simulator's nearly full nodes still serve 31%, which `KnownStarvationTest` holds as an expected failure.

Earlier runs had lost claims to false deaths. A starved node now [knows at once](../control/why-a-node-is-slow.md) that it is starved, and waits longer before it takes a silent peer for dead: 6 s more if it has lost four fifths.
`PlacerTest` shows that alone. No real run does, since the one above had no control.
