# The figures of release 0.5

*What does the finished code measure, and against what?*

## The problem

The manual's figures came from several builds, and none from the finished one. `full` had not run on this release at all, and the comparison with Kafka was of an earlier one.
So the product code was frozen at 404a64461, and then measured. This entry keeps every run, the worse ones too. [Performance](../../../docs/performance.md) has the summary.

## Method

```sh
./tidewater bench --workload workloads/dense.json --deployed --check 0/100 --seed SEED
```

Each sitting had a fresh 32-core AMD EPYC virtual machine that ran nothing else. Settings were the defaults, and seeds were fresh, with the same seed on both sides of a pair. Each build ran its own bench.
*Withheld* is how long the machine's CPUs waited for the host's during the whole run, in core-seconds. Other times are in ms. Every run passed its row checks, and the harness limited none unless that is said.

## `dense`, against 0.4

The builds alternated in this order. 0.4 is 1e1de1ee.

| build | seed | withheld | checkpoint p50; p99; max | hot table | append p50; p99; max | cores before the burst | CPU for a checkpoint | dollars an hour between bursts | largest node, MB | scan p50; p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4 | 30726 | 48 | 1,503; 1,813; 1,989 | 1,786 | 201; 354; 815 | 3.50 | 6.8 | 6.64 | 5,930 | 88; 395 |
| 0.5 | 30726 | 21 | 920; 1,161; 1,505 | 991 | 192; 344; 673 | 2.37 | 5.3 | 3.79 | 5,958 | 67; 232 |
| 0.4 | 17516 | 4 | 962; 1,301; 1,543 | 1,209 | 198; 342; 498 | 2.96 | 5.0 | 6.72 | 5,928 | 88; 379 |
| 0.5 | 17516 | 1 | 854; 1,175; 1,233 | 1,080 | 194; 323; 500 | 2.37 | 4.7 | 3.78 | 5,977 | 101; 375 |
| 0.4 | 15697 | 2 | 1,029; 1,305; 1,482 | 1,271 | 199; 333; 515 | 2.74 | 5.5 | 6.76 | 5,926 | 102; 300 |
| 0.5 | 15697 | 5 | 863; 1,119; 1,309 | 1,309 | 195; 321; 568 | 2.33 | 4.2 | 3.81 | 5,982 | 110; 324 |

The host withheld the most from 0.4's first run, so the two calm pairs are the fair ones. In those, **the p99 fell by 10 and 14%,** the CPU for a checkpoint by 7 and 22%, and the steady cores by 20 and 15%. The requests between bursts cost 44% less.
That is far less than the aims of 800 ms and 3 ms asked for. On a calm host 0.4 takes 1.3 s, and not the 1.5 to 1.7 s that [it published](figures-of-0.4.md).

The hot table was quicker in one calm pair and slower in the other. The largest node grew by 50 MB. Scan p50 was worse in both calm pairs, by 15 and 8%, but a run makes only about 90 scans, and the first pair went the other way.

## Single runs shortly before the freeze

These ran on quiet machines at a7eaeef4e, before [the last changes to bursts](a-burst-by-the-tenth-of-a-second.md) and to full links.

| workload | checkpoint p50; p99 | append p50; p99 | CPU for a checkpoint | besides |
| --- | --- | --- | --- | --- |
| `full` | 950; 1,323 | 191; 309 | 4.85 | the hot table 1,098; 2.36 cores; $3.83 an hour between bursts; 5,993 MB |
| `whole-job`, until committed | 1,736; 2,162 | | | the slowest 5,275; limited by the load's cores |
| `many-tables` | 1,338; 1,808 | 195; 340 | 7.56 | |
| `aged` | 931; 1,182 | 197; 324 | 5.8 | |
| `quiet-burst` | 785; 1,005 | | | |

In `keyed-burst`, the keyed bursts had p99s of 1,705, 1,793, 1,608 and 1,714, and those without a key 1,306, 1,101 and 1,156. The medians differ by 1.48 times, against an aim of 1.6. The worst against the best is 1.63.

A slightly later build, with tracing, gave `dense-kill` a p99 of 1,916, an append p99 of 609 and a gap of 1,334. Its `whole-job` took 2,342 until committed, again limited by the load's cores.
[The runs before these](the-main-job-run-by-run.md) have their own entry.

## What is left out

The comparison with [Kafka and its Iceberg sink](kafka-peer.md) was not repeated, so the manual and the README no longer quote it.
