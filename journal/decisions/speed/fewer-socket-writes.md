# Fewer writes to sockets: how long an acknowledgement is held, and paced polling

[A later change](waking-less-often.md) holds a crowd's acknowledgements for longer, and polls every 8 ms.

## The problem

With [one connection for each job](../clients/a-job-has-one-connection.md), writing acknowledgements was the largest item of a node's socket threads: 150 of 720 thousandths of a core,
on [three nodes with a third of the main load](appends-on-the-segmented-log.md#how-it-was-measured). A job's five batches lie in five logs, which land at different times.
Holding all five acknowledgements until the last had saved 0.3 cores, and was taken back for its waits.

## A model first

Twelve logs with the stand-in store's delays, and 20,000 jobs of five batches. Waits are in ms.

| an acknowledgement is held | writes for a job | p50 | p99 | the same if all logs write on one beat |
| --- | --- | --- | --- | --- |
| not at all | 4.23 | 127 | 275 | 4.23; 125; 271 |
| for 25 ms, as it was | 2.75 | 143 | 278 | 2.44; 140; 273 |
| for 50 ms | 2.08 | 151 | 278 | 1.82; 150; 274 |
| for 50 ms, but not past an age of 200 | 2.16 | 151 | 274 | 1.89; 149; 269 |
| until an age of 200 | 1.33 | 176 | 274 | 1.32; 169; 272 |
| until an age of 250 | 1.09 | 177 | 276 | 1.08; 169; 270 |
| until the last | 1.00 | 176 | 320 | 1.00; 168; 312 |

- **A common beat was my best idea, and gains little.** The store's own spread is as wide as the logs' phases. It would also add up to 4% to the log's PUTs. Not built.
- **Holding until an age of 200 ms would save about 0.13 cores more** at the main load, by arithmetic, and leave the p99 alone. It adds another 25 ms to the median, so it is not the choice. To try it, raise `HOLD_NANOS` to 200 ms and keep the least hold at 25.
- **Built: 50 ms, falling to 25 for an append that is late.** On `dense`, three pairs, the median went from 151 to 155 ms to 158 to 162, as the model said. The p99 was not measured on a sound run.
- **The fourth row was built first, and was wrong** ("Pace a crowded node's sockets again, and hold acknowledgements by their age"). When every append is late it holds nothing, so a node that is behind would make 4.2 writes for a job instead of 2.75.
- An owner no longer holds a relay's acknowledgements, which were held twice.

## Paced polling had stopped

It begins at 200 calls under way, which it read from the budget for requests. Since credit came, an append within its allowance counts in no budget. Nothing failed, so nobody noticed. The sessions now give the count.

I then removed the relay's timer for gathering, since a paced turn gathers by itself. **Its writes rose from 46 to 69** thousandths, which undid what acknowledgements had saved in the same run (148 to 125).
The timer is back, at 3 ms, so that it spans two polls, and they cost 49. Each loop now has its own beat, or on one machine a relayed append would always just miss its owner's poll.

**No gain of pacing by itself is shown.** My four cores were full, and a thread that waits for a core is paced anyway. Its [earlier measurement](steady-cpu.md) gave 13% of the socket threads.
