# What the finished code measures against each aim

Most rows of the performance page came from builds that later fixes had changed. These runs replace them. Every run is listed.
Each sitting had a fresh 32-core AMD EPYC VM that ran nothing else, default settings and fresh seeds. Times are in ms.

```sh
./tidewater bench --workload workloads/dense.json --deployed --seed $RANDOM --check 0/8
```

## `dense`, alternately with release 0.2

The release is 7fb5a260, and the new code 4c90aef0. Each used its own bench. All six passed, and the harness limited none.

| build | seed | checkpoint p50, p99 | hot table | append p50, p99 | cores before the burst | steady dollars an hour | largest node, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.2 | 14167 | 1,359; 2,069 | 2,071 | 152; 371 | 3.55 | 6.99 | 5,956 |
| new | 20326 | 1,138; 1,516 | 1,551 | 201; 332 | 2.79 | 6.71 | 6,275 |
| 0.2 | 17049 | 1,217; 1,816 | 1,993 | 149; 336 | 3.30 | 6.94 | 5,959 |
| new | 10415 | 1,285; 1,710 | 1,673 | 200; 358 | 3.35 | 6.71 | 5,927 |
| 0.2 | 3977 | 1,304; 1,863 | 2,019 | 150; 363 | 3.38 | 7.06 | 5,963 |
| new | 31470 | 1,071; 1,448 | 1,585 | 196; 328 | 2.46 | 6.65 | 5,925 |

The burst's median is 19% shorter, and the ranges do not meet. Those of the cores and of the append p99 do.
One new run passed the append limit of 350, as did two of the release's. **The median append is 50 ms slower.**

## Single runs of 4c90aef0

They ran in this order, and all passed. `full` had `--check 0/32 --set cache-size=8GiB`. *Withheld* is how long the VM's cores waited for the host's, over the run's length.

| workload | seed | checkpoint p50, p99 | append p50, p99 | cores withheld | also |
| --- | --- | --- | --- | --- | --- |
| `full` | 27996 | 989; 1,311 | 195; 318 | 0.01 | hot table 1,266; 2.68 cores; $6.80 an hour steady and $7.04 with the burst; 6,600 MB; oldest row 592 s |
| `whole-job` | 14911 | 1,268; 2,445 | 200; 423 | 0.05 | p99 until committed 2,966; the hot table's jobs 5,407 and 5,145 |
| `burst-then-read` | 7732 | 995; 1,422 | 200; 357 | 0.8 with the next | p99 until read 1,647; the load's cores were full for 704 of 1,577 ms |
| `many-tables` | 18721 | 2,964; 4,086 | 209; 800 | | an earlier build took 2,841 |
| `quiet-burst` | 20179 | 1,155; 1,571 | 155; 270 | 0.7 with the next | an earlier build took 1,170, beside the peer's 9,700 to 10,200 |
| [buffered Iceberg, as deployed](iceberg-peer.md#again-as-deployed) | | p99 13,180; 11,779; 10,516 | | | its best round is 6.7 times ours |
| `cold-restart` | 19488 | 30,163; 36,569 | 1,710; 43,614 | 3.4 | a write gap of 53.6 s, of which the outage is 10 |

In `cold-restart`, over 1% of each second's appends waited until the load had ended. These runs cannot tell the host's part in the last four rows from the code's.

Then `scripts/trouble NAME --check 0/4` ran five at a time, on six cores each. The host withheld 4.2 cores, so that the append p99 was 1.5 to 2.4 s before any trouble, where 0.5 is usual.
All that ended were correct. My own limit of 400 s cut `overload-thrice --longer 30` off before its checks. Waits are p99s in seconds.

| scenario | served | appends before, during, after | bursts before, during, after |
| --- | --- | --- | --- |
| `overload-mild`, other tables | 93%; all stored 77% of capacity | 2.4; 10.9; 14.9 | 7.8; 26.0; 15.3 |
| `overload-twice`, other tables | 95%; all stored 91% of capacity | 2.3; 9.5; 10.0 | 7.7; 15.1; 13.0 |
| `rolling-restart` | 98% | 1.5; 2.2; 5.0 | 6.8; 9.4; 19.5 |
| `bucket-narrow`, logs there | all | 1.6; 3.7; 1.0 | 7.1; 16.1; 10.6 |
| `bucket-slow`, logs there | all | 2.0; 7.0; 0.6 | 8.3; 14.2; 7.9 |
| `bucket-down`, logs there | none; 191 connections opened | 2.5; 33.6; 5.1 | 7.7; 20.3; 12.8 |

## A kill, with and without three trial changes

d3147930 has the last fixes to placement. It alternated with a *trial* build, which lacks those and has [three changes meant to shorten a kill](where-a-kill-costs-time.md).
That took the place of a comparison with 0.2. All passed, and the host withheld under 0.2 cores.

| workload | build | seed | checkpoint p99 | hot table | append p99 | write gap | cores before the burst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `dense-kill` | d3147930 | 7791 | 2,820 | 2,322 | 1,210 | 2,673 | 3.45 |
| | trial | 15098 | 2,871 | 3,226 | 1,010 | 2,548 | 3.14 |
| | d3147930 | 6528 | 3,693 | 3,156 | 2,767 | 4,429 | 2.96 |
| | trial | 17431 | 3,396 | 2,998 | 1,774 | 3,301 | 3.17 |
| | d3147930 | 10943 | 2,273 | 2,423 | 774 | 1,897 | 3.11 |
| | trial | 3186 | 2,458 | 2,359 | 700 | 1,652 | 2.59 |
| `full-kill`, with `full`'s flags | trial | 14000 | 4,981 | 4,928 | 362 | 4,843 | 3.22 |
| `cold-restart` | trial | 14485 | 25,805 | 26,952 | 31,162 | 34,926 | 3.12 |

Checkpoints gained nothing. The append p99 and the write gap were lower in each pair, but by less than runs differ.
I wrongly expected the trial to be released, so the last two rows are of code that was not. An earlier build's `full-kill` took 3,283.
**A cold restart misses its 10 s on a calm host too:** the last tables wrote again 25 s after the nodes were started. The cause was not sought.

## Trouble on d3147930

The first four ran side by side on a calm host, and all were correct. No `control` ran, so compare with the same run's other phases. Waits are p99s in seconds.

| scenario | served | appends before, during, after | bursts before, during, after |
| --- | --- | --- | --- |
| `all-crawl` | 33%; two claims lost; back in 11 s | 0.43; 34.3; 6.3 | 3.9; 22.0; 4.4 |
| `node-crawls` | all | 0.42; 2.7; 0.37 | 3.5; 4.9; 4.6 |
| `reconnect` | all | 0.50; 8.7; 0.33 | 4.3; 7.9; 4.7 |
| `kill-third` of twelve, other tables | all | 0.58; 3.5; 0.70 | 6.1; 13.0; 8.8 |

Then `small-batches` stored 431,127 rows a second on 3.63 cores, beside `large-batches` with 1,283,816 on 3.54.
The performance page keeps earlier builds' figures for what was not run, and marks them. Those of `full-pause` (3.72 s) and `one-node` (7.59 s) are 5c155b07's.
