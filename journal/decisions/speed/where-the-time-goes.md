# Where a burst's time goes

*Which phase, and which node, makes the slowest checkpoints slow?*

This is the account of 0.4.0, taken before any of 0.5's work on speed. Take it again after each large change.

## Method

The question needs a machine that runs nothing else, so it ran on one borrowed AMD EPYC virtual machine of 32 cores and 64 GiB.
The workload is `dense --deployed --check 0/50` with fresh seeds: the full load of 400,000 rows a second into 30,000 tables, and 2,000 checkpoints at once, on three nodes of 4 cores.
It is not `full`, whose ten minutes of rows need 70 GB of disk, where that machine had 24. `dense` gathers the same rows for its burst in one minute.
One more run doubled the load and the burst. All four passed their checks, and the harness limited none.

`where-the-time-goes.patch` applies to 1e1de1ee. It notes the time of seven steps of each checkpoint, and samples each core's counters every 25 ms and each thread's every 100 ms.
`./go.sh dense DIR` runs it. Phase times are in ms from the burst's first ClientHello, which is 20 to 100 ms after the jobs fell due.

## The table

Three nodes have no 90th percentile, so each phase gives the time by which half, 90% and all of the 2,000 checkpoints had finished it. The nodes follow.

| | run 1 | run 2 | run 3 | twice the load | limit |
| --- | --- | --- | --- | --- | --- |
| **a job's wait: typical; slowest 1%** | **835; 1,133** | **1,029; 1,408** | **805; 1,147** | **1,940; 3,236** | **450**, and 700 at twice the load |
| ClientHello arrives: half; 90% | 89; 171 | 100; 152 | 64; 153 | 347; 682 | the jobs' own start |
| handshake answered: half; 90% | 152; 257 | 220; 357 | 158; 252 | 397; 733 | |
| seal arrives: half; 90%; last | 281; 327; 371 | 322; 429; 471 | 254; 305; 335 | 612; 1,014; 1,391 | |
| a worker takes the pass | 582; 750; 888 | 660; 945; 1,031 | 502; 678; 803 | 1,378; 2,518; 2,982 | |
| the file is made | 595; 766; 912 | 724; 981; 1,072 | 512; 689; 815 | 1,388; 2,531; 2,992 | 200 |
| four objects are stored | 730; 911; 1,204 | 873; 1,102; 1,282 | 681; 840; 1,066 | 1,514; 2,693; 3,187 | |
| the commit is logged | 819; 1,018; 1,294 | 996; 1,206; 1,523 | 795; 988; 1,174 | 1,852; 2,927; 3,311 | |
| **the long tail,** from 90% to the last | 276 | 317 | 186 | 384 | |
| each node's last commit | 1,063; 1,116; 1,294 | 1,353; 1,394; 1,523 | 1,050; 1,081; 1,174 | 2,299; 2,541; 3,311 | |
| one checkpoint's wait for a worker: typical; slowest 1% | 303; 519 | 333; 591 | 267; 475 | 693; 1,948 | 0 |
| its encoding | 14; 165 | 19; 261 | 13; 191 | 21; 169 | under 1 |
| its uploads | 117; 253 | 142; 297 | 130; 269 | 128; 299 | 75; 200 |
| its log write | 101; 204 | 124; 330 | 116; 226 | 198; 524 | 40; 150 |
| nodes' cores until 90%: computing | 80% | 65% | 77% | 75% | |
| in the kernel, which is mostly sending | 14% | 16% | 14% | 17% | |
| waiting for the disk | 0% | 0% | 0% | 0% | |
| idle | 4% | 4% | 8% | 7% | |
| withheld by the host | 2% | 15% | 1% | 0% | |
| threads that wait for a core, on each node | 6.4 | 7.6 | 6.2 | 7.1 | |
| CPU for a checkpoint, ms | 4.6 | 5.2 | 4.6 | 3.8 | 1.1 |
| cores before the burst | 3.2 | 3.0 | 3.0 | 5.5 | 0.9, and 1.8 |

The last ClientHellos are left out, since the scans that run beside the burst open connections too.

**The limit** is counted, not measured. The floors of a checkpoint's parts add up to 1.1 ms of CPU, and an append's to 30 µs.
So 2,000 checkpoints need 2.2 core-seconds on the 11 cores that appends leave, which is 200 ms, and the jobs take about as long to arrive.
The last of them then needs four uploads side by side, and one log write. With the store's delays, that is about 250 ms at the 99th percentile.
The burst takes 2.5 times its limit, and 4.6 times at twice the load.

## What it shows

- **The nodes are busy, so each needs less to do.** Until 90% are done, their cores are 90 to 94% in use where the host withholds little, and six threads queue for each node's four cores.
  The largest wait of a checkpoint is for a worker, and it is twenty times its own encoding.
- **No thread dominates.** Of a node's four cores, passes take 0.75, the sockets' event loops 0.64, the JIT compilers 0.45, uploads 0.44, handshakes 0.28, the protocol loop 0.26,
  commits 0.18, log requests 0.16 and the collector 0.13. Making passes free would gain under a fifth.
- **A quarter of the wait comes before any pass starts.** The median seal arrives at 280 ms, 190 ms after the median ClientHello.
- **The last were last because they waited for others.** The slowest 2% on each node arrived at the end of the crowd, queued for 340 to 540 ms, and then drew a slow upload: 165 to 237 ms, against a median of 130.
  They had no more work than the rest, at 10 to 24 ms of encoding, and no fault. Once the cores are free, the tail is the store's.
- **The slowest node ends 120 to 230 ms after the quickest.** It did not have the most checkpoints in any run.
- **Run 2 was a slower machine.** Its host withheld 15% of the cores during the burst, though only 2% before it, and the p99 rose by 24%. A mean over a whole run hides that.
- **At twice the load one node sets the tail.** It ended 770 ms after the next, with only 2 to 4% more checkpoints. Its slowest checkpoints queued for 1,755 ms, against 585 and 855.
  It spent 0.24 cores on G1's concurrent threads and 0.18 on background work during the burst. Which of those held it up is not known. Appends did not falter in this run, and cost grew 1.8 times.

## A wrong turn

The first traced run wrote no marks. Two builds had been started together, and the second waited for the first and took its jars, which were from before the patch.
