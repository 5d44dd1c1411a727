# The main job, run by run, while its paths were made cheaper

## The problem

Passes, commits, uploads, connections, the log, restarts and placement were changed at the same time. Each change was judged by its own thread's CPU on a shared machine, and its entry gives that gain.
Only a full-size run on a quiet machine can show the sum. This entry keeps those runs, the bad ones too, and says what they leave to do.

All are `--deployed`, on 32-core AMD EPYC virtual machines, with each workload's own seed unless a fresh one is named. Every run that ended passed its row checks. Times are in ms.
*Crowded* means that the host withheld one to four cores on average. Runs in different columns were on different machines, unless they are said to alternate.

## The sum

`dense`, alternately on one quiet machine. Before is 1df8f3aa, and after is a58c1aa63.

| measure | before | after |
| --- | --- | --- |
| checkpoint p99 | 1,732; 1,479; 1,506 | 1,147; 1,196; 1,377 |
| checkpoint p50 | 1,155; 1,047; 1,135 | 952; 876; 936 |
| the hot table's checkpoint | 1,497; 1,238; 1,209 | 1,105; 1,236; 1,692 |
| CPU for a checkpoint | 7.3; 5.4; 6.6 | 4.7; 5.4; 5.3 |
| cores before the burst | 3.01; 3.17; 2.77 | 2.36; 2.59; 2.42 |
| append p50 | 200; 198; 197 | 195; 195; 194 |
| append p99 | 344; 337; 337 | 334; 341; 359 |
| the slowest append | 556; 532; 542 | 739; 618; 920 |
| `small-batches --rate 2`, rows a second, once | 334,000 | 414,000 |

The p99 fell by a fifth, and so did the steady CPU. The hot table gained nothing that shows. **The slowest append got slower in all three pairs,** and we have not looked for the reason. More passes now run at once, which may be it.

## Single runs on the way

| workload and measure | before | after the first changes | after most | after nearly all |
| --- | --- | --- | --- | --- |
| `dense`: p99 | 1,824 | 1,312 | 2,363 and 2,562, crowded | above |
| `many-tables`: p99 | 2,886 | | | 2,214 |
| `whole-job`: p99 until committed | 3,195 | | 3,523 and 4,588, crowded | 2,900 |
| `twice`: p99; append p99; cores | 5,358; 2,265; 6.5, and 3,779; 1,246; 6.6 | | 2,783; 634; 5.4, crowded | |
| `roll`: slow seconds; worst burst; calm burst | 18; 6,562; 1,496 | 0; 1,880; 1,020, shortened | | 0; 2,066; 1,254 |
| `dense-kill`: p99; gap | 2,716; 2,716, and 2,822; 2,804 | | 2,263; 1,679 | |
| `slow-node`: p99; gap | 4,833; 4,529 | | 4,350; 5,028, crowded | 2,378; 2,450 |
| `cold-restart`: gap beyond the outage | 23,400 and 21,900 | 16,600, shortened | 24,800 and 29,800, shortened and crowded | 20,500 |
| `small-batches --rate 2` | | | | 346,000 |

The three later runs of `whole-job` included a scan that skipped the proof of ownership. It was withdrawn as unsafe, so today's figure may be up to 70 ms worse.
One run of `one-node` did not end within the 500 s that it was given, and left no report.

Before any of this, `dense-kill` had taken 5,861, 3,162 and 3,994 on a noisy host, alternating with 0.4's 3,688, 4,297 and 2,671. In that sitting `dense` took 1,578, 1,480 and 1,530, against 0.4's 1,904, 1,488 and 1,687.
On a crowded host, `quiet-burst` had a p99 of 1,704, and `burst-then-read` one of 2,802 until read.

## With fresh seeds

These ran last, at c775c5f52, on one quiet machine.

| workload | checkpoint p99 | append p99 | longest gap | cores before the burst |
| --- | --- | --- | --- | --- |
| `dense` | 1,199 | 337 | 558 | 2.55 |
| `dense`, marking at 72% of the heap and not 60%, twice | 1,285; 1,298 | 345; 362 | 640; 496 | 2.69; 2.48 |
| `dense-kill` | 2,193 | 1,071 | 2,204 | 2.87 |
| `slow-node` | 1,755 | 646 | 1,844 | 2.58 |
| `twice` | 3,541 | 1,218 | 2,292 | 5.46 |

Marking later gained nothing and cost 650 MB, so the threshold stays. In `twice` the cache's threads take 0.4 to 0.5 cores, ten times as much as in `dense`, and we do not know why.

## Where the CPU goes now

A burst, in µs for each checkpoint, by thread. The first column is from `dense` after the first changes. The second is from repeated bursts on warm nodes, later.

| threads | `dense` | repeated bursts |
| --- | --- | --- |
| workers | 1,972 | 1,249 |
| handshakes | 838 | 669 |
| socket loops | 758 | 454 |
| uploads and log requests | 769 | 635 |
| collector | 712 | not among the ten largest |
| the loop | 379 | 294 |
| compilers | 282 | 125 |
| commits | 164 | 314 |

Between bursts the socket loops still take 0.83 to 0.94 cores, against 0.97 before. Log requests take 0.32, the loop 0.30, and workers 0.2 to 0.5.

## What the runs say to do next

- **The collector meets the burst.** In `dense` the heap lies at the threshold for marking. Two nodes of three began a cycle three or four times within 3 s, each at a very large allocation, with pauses of 25 to 75 ms. Rows off the heap would end that. In `small-batches` the collector takes 0.9 to 1.3 of four cores.
- **The socket loops are the largest steady line,** at over a third. They have hardly moved.
- **A cold restart is still far off.** Nodes are up after 5 to 7 s, and then use all their cores for 15 s. In one crowded run, half of the waiting appends were acknowledged 15 s after the start, and the last hundredth after 30 s.
- **A kill is CPU.** The dead node's shards are served again within 0.6 s, and both survivors are then full for 3 s.

## A wrong guess

Averages over seven seconds showed the nodes half idle for the first 15 s of a cold restart, and we took that for a wait. The bench has no sample for some of those seconds, and our average counted them as zero. Second by second the nodes are full.

## After slabs were used again, and versions were made on demand

`dense`, alternately on one machine. Before is 0785ddd14, and after is bd6573a3d. The host withheld six cores from the third run of the older build, so that one does not count.

| measure | before | after |
| --- | --- | --- |
| checkpoint p99 | 1,360; 1,131; 1,870 | 1,164; 1,174; 1,226 |
| checkpoint p50 | 1,007; 826; 1,550 | 841; 863; 932 |
| the hot table's checkpoint | 1,212; 1,161; 1,844 | 1,007; 990; 1,037 |
| CPU for a checkpoint | 5.1; 4.6; 6.3 | 5.6; 5.1; 5.0 |
| cores before the burst | 2.72; 2.44; 3.29 | 2.23; 2.23; 2.30 |
| of which the collector | 0.15; 0.15; 0.17 | 0.03 to 0.05 |
| append p50; p99 | 196, 195, 211; 338, 340, 487 | 192, 194, 193; 321, 324, 335 |
| the slowest append | 848; 731; 1,148 | 569; 773; 727 |
| requests between bursts, dollars an hour | 6.62; 6.82; 6.68 | 3.77; 3.79; 3.80 |

**The burst's p99 did not move, and its CPU may have risen.** One more quiet run of nearly the older build gave 1,217, 4.6 ms and 2.23 cores, so the gain in steady cores is in doubt too. The hot table, the collector and the bill did gain.
A one-minute run has no maintenance and no restarting jobs, which is why its bill is below the lasting $4.55.

In the newer build a burst takes, in µs for each checkpoint: workers 1,150 to 1,860, handshakes 770 to 890, uploads 560 to 680, socket loops 660 to 690, the optimizing compiler 410 to 930, the loop 320 to 380, and commits 200.
The compiler took 410 to 450 before. We have not looked for what it compiles anew.

These are single runs of d9d599c4e, on another machine.

| workload | cores withheld | checkpoint p99 | append p50; p99 | longest gap | cores before the burst |
| --- | --- | --- | --- | --- | --- |
| `dense` | 4.2 | 1,892 | 200; 411 | 653 | 3.04 |
| `dense --zones 3` | none | 1,120 | 196; 334 | 366 | 2.79 |
| `twice` | 0.1 | 2,682 | 224; 525 | 1,759 | 4.59 |
| `dense-kill` | 0.9 | 1,912 | 199; 962 | 1,912 | 2.32 |
| `dense-kill` with six logs | none | 2,043 | 212; 664 | 1,350 | 2.21 |
| `cold-restart`, whose outage is 10 s | 1.1 | 12,550 | 219; 18,317 | 20,580 | 2.29 |

`one-node` had not hung, as this entry suggests above. It lasts 650 s by design, and I had given it 500.

I also tried full-size runs on the machine that eight others were using, at a high priority. Both collapsed, with gaps of 119 and 159 s, and one left 485 appends unacknowledged at its deadline. Neither lost an acknowledged row.
