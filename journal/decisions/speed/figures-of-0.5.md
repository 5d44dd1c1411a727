# The figures of release 0.5

*What does the finished code measure, and against what?*

## The problem

The manual's figures came from several builds, and none from the finished one. `full` had not run on this release at all, and the comparison with Kafka was of an earlier one.
So work on speed stopped at 404a64461, and that code was measured. The last sitting ran 55a3c1f9c, which adds small fixes to the Kafka sink, the Java client and a node's status.
This entry keeps every run, the worse ones too. [Performance](../../../docs/performance.md) has the summary.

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

## Ten minutes

These ran once each, with `--set cache-size=8GiB --check 0/200`, in the same sitting as the next section's runs. Each lasted 720 s, and we do not know how much of the withheld time fell in its burst.

| workload | seed | withheld | checkpoint p50; p99; max | hot table | append p50; p99; max | longest gap | cores before the burst | CPU for a checkpoint | dollars an hour between bursts; overall | largest node, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `full` | 17427 | 154 | 1,009; 1,544; 1,630 | 1,398 | 193; 313; 776 | 572 | 2.65 | 5.3 | 3.85; 4.10 | 5,978 |
| `full-kill` | 20409 | 374 | 2,639; 3,070; 3,252 | 3,172 | 192; 345; 3,321 | 3,137 | 2.53 | 7.3 | 3.86; 4.14 | 6,000 |

**`dense` flatters the main job.** `full` took a third longer, and `full-kill` about half as long again as `dense-kill`. `full` was also slower than its one run before the freeze, at 1,323, and than 0.3's one run, at 1,311.
Single runs on different machines cannot tell the host from the code, so no gain on `full` is shown, and a loss is not ruled out. After the kill, both survivors used 3.2 to 3.6 of their four cores for three seconds. The oldest unmerged row was 592 and 596 s old.

## Against buffered Iceberg

`quiet-burst --deployed` alternated with [the peer](iceberg-peer.md#again-as-deployed), in this order. The peer had 12 cores, and the blob service 6, with TLS, `s3-strict`, eight buckets and, as in the bench, no syncs.
Each run of the peer was a new process with three rounds, and ended with every table's row count and sum of ids right.

| run | withheld | p50 | p99 | max | core-seconds |
| --- | --- | --- | --- | --- | --- |
| ours, seed 14663 | 58 | 994 | 1,209 | 1,407 | |
| the peer | 15 | 8,453; 6,190; 5,034 | 12,465; 11,130; 9,808 | 13,445; 13,491; 10,906 | 129; 97; 58 |
| ours, seed 19760 | 0 | 784 | 961 | 1,140 | |
| the peer | 1 | 7,064; 5,468; 5,251 | 10,976; 9,952; 10,101 | 11,317; 11,663; 12,318 | 104; 70; 65 |
| ours, seed 9503 | 16 | 958 | 1,168 | 1,338 | |
| the peer | 10 | 7,772; 6,101; 5,427 | 11,765; 10,790; 10,228 | 13,638; 10,985; 11,718 | 121; 91; 70 |

Our worst run is 8.1 times as quick as the peer's best round. Pair by pair, we are 10.3, 11.4 and 10.1 times as quick as its first round. **The aim of 12 is missed.**

The bench named its own load as a limit in all three of our runs. It began the burst's work 393 and 299 ms late in the first two, and other work 104 ms late in the third. That time counts against us, and we did not take it off.

## `short`, against the baseline

[The baseline](baseline.md) has no `--deployed`, so both sides ran without TLS or partitions, on one bucket with the profile `s3`. Its blob service always syncs, so both kept their files in memory.
We raised its blob service from four cores to today's six. Today's may also use the load's cores, but neither used much more than one on average. The baseline read back every table, and 0.5 a hundredth. Its report does not say whether the harness limited it.

| build | seed | withheld | checkpoint p50; p99; max | append p50; p99; max | longest gap | steady cores | dollars an hour between bursts | largest node, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4d818e5 | 27524 | 52 | 1,276; 2,210; 2,312 | 144; 632; 1,197 | 793 | 5.31 | 6.10 | 5,202 |
| 0.5 | 27524 | 16 | 611; 1,695; 1,872 | 192; 307; 1,135 | 834 | 2.06 | 3.81 | 5,888 |
| 4d818e5 | 24714 | 4 | 1,190; 1,833; 2,016 | 136; 327; 563 | 514 | 4.01 | 6.21 | 3,161 |
| 0.5 | 24714 | 4 | 616; 1,593; 1,676 | 191; 324; 957 | 671 | 2.01 | 3.74 | 5,892 |
| 4d818e5 | 32533 | 3 | 1,117; 1,788; 1,856 | 137; 338; 587 | 418 | 3.98 | 6.35 | 3,067 |
| 0.5 | 32533 | 53 | 782; 1,672; 1,871 | 199; 351; 1,484 | 1,285 | 2.28 | 3.71 | 5,890 |

By the medians, the checkpoint's p50 and the steady cores are halved, and requests cost 40% less. **The p99 fell by only 9%.** The one bucket is the likely reason, since its rate limit needs 1.3 s for a burst's 8,000 PUTs. We did not count the refusals.

Three things are worse than in the first version. The median append waits 55 ms longer, since a log now gathers for longer. The longest gap in writes was longer in all three pairs, and we do not know why. A node takes nearly twice the memory, though the bench now starts it with a large heap.

## Faults, and other loads

These followed `short` in its sitting.

| workload | seed | withheld | checkpoint p50; p99; max | append p50; p99; max | longest gap | seconds with an append p99 over 1 s | cores before the burst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `dense-kill` | 15590 | 10 | 1,645; 1,911; 2,172 | 201; 849; 1,934 | 1,739 | 2 | 2.54 |
| `dense-kill` | 7732 | 36 | 1,699; 2,215; 2,394 | 199; 1,190; 2,377 | 2,214 | 2 | 2.53 |
| `twice` | 22752 | 84 | 2,629; 3,217; 3,287 | 227; 933; 2,207 | 1,793 | 3 | 5.03 |
| `roll` | 13103 | 2 | 1,130; 1,554; 1,749 | 200; 404; 977 | 757 | 0 | 2.37 |
| `slow-node` | 15656 | 9 | 1,258; 1,654; 1,840 | 203; 475; 1,666 | 1,235 | 1 | 2.35 |
| `cold-restart`, whose outage is 10 s | 18314 | 26 | 12,754; 13,525; 14,155 | 221; 19,628; 22,069 | 21,688 | 23 | 2.41 |

- **`roll` and `slow-node` meet their aims,** in one run each. The roll's bursts had p99s of 1,181 before it, and 1,515, 1,555 and 1,601 during it. Each node took 16.5 s to start, 14.4 of them warming up.
- **A kill misses both aims.** The two survivors' cores were full for two seconds. The gaps are longer than the 1,334 below, and like [the 1,912 and 2,204 before it](the-main-job-run-by-run.md).
- **`twice` misses all three,** and lies between its last two runs, of 2,682 and 3,541. Its requests cost $5.08 an hour between bursts.
- **`cold-restart` misses by 1.7 s,** where its last run missed by 0.6. The nodes listened after 4.2 to 4.7 s, and were then full for about eight more.
- `scripts/trouble small-batches --rate 2` stored 497,000 rows a second on 3.7 cores, with nothing withheld. The aim is 900,000. The socket loops took 1.22 cores, workers 0.76, the loop 0.69 and the collector 0.47.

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

`one-node`, `full-pause` and the other trouble scenarios were not run, for lack of time. `many-tables`, `whole-job`, `aged` and the tables with a primary key were not run again after the freeze, and the manual marks them.
The first thing to run next is `full` against 0.4, alternately. It is the main job, and no pair of runs says whether this release made it quicker.
