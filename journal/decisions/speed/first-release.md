Superseded by [Performance](../../../docs/performance.md).

# The first release's figures

*What did release 0.1.0 do?*

These runs are of release 0.1.0 (b4ac9bc) and the commits that led to it: plain HTTP, one bucket, tables without partitions.
They do not describe today's code, whose figures are in [Performance](../../../docs/performance.md).
[Thirty nodes](../control/thirty-nodes.md) has that release's larger clusters, and [deployed-bench.md](deployed-bench.md) what it did under TLS.

## Method

Every figure is for three nodes of 4 cores and 16 GiB with default settings, one bucket of the blob service with the `s3`
profile, a fresh seed, and a run whose [checks](../../../docs/bench.md#checks) all passed, unless it says otherwise. Times are in ms.

```sh
./tidewater bench --workload workloads/full.json --seed $RANDOM    # or any other workload named here
```

Two 32-core AMD EPYC virtual machines were used. The **quiet** one ran nothing else, though its host did. The **busy** one
shared its cores, and took about half as much CPU again for the same work. *In memory* means that the run's directory was
on tmpfs (`--keep /dev/shm/run`), with the profile's delays and rate limits unchanged. Otherwise the blob service and all
three caches share one disk.

## The main load

6,000 jobs append 400,000 rows a second into 30,000 tables, and after ten minutes 2,000 clients checkpoint at once. Each
figure is one run of 260 million rows, on the quiet machine with the store in memory. That memory had been
written to once beforehand, since a virtual machine's first touch is slow. A run needs about 80 GB. `full` ran on commit 71cbfac, and
the others on 42882c4, which differs only in how a table's changes reach its tablets and in one metric.

| | target | `full` | `full-kill` | `full-pause` |
| --- | --- | --- | --- | --- |
| checkpoint p50 | | 1,166 | 1,004; 838 | 854 |
| **checkpoint p99** | 2,000; 6,000 with a pause | **1,871** | **1,703; 1,801** | **2,599** |
| slowest checkpoint | 3,000 in `full` | 2,263 | 1,957; 1,840 | 3,275 |
| the hot table's wait | 1,000 in `full` | 1,824 | 1,787; 1,762 | 3,275 |
| append p50 | | 139 | 139; 141 | 139 |
| append p99 | 250 in `full` | 299 | 295; 518 | 296 |
| append p99 in the burst | 400 in `full` | 504 | 1,270; 1,237 | 2,032 |
| longest write gap | 2,000 with a kill; 3,000 with a pause | 1,857 | 1,275; 2,123 | 2,219 |
| `scan` p50, with up to ten minutes unmerged | 200 | 101 | 102; 104 | 102 |
| store requests, $ an hour, burst included | 7, then 5 | 6.43 | 6.46; 6.46 | 6.46 |
| steady cores, all nodes | 4 | 3.84 | 3.62; 3.71 | 3.59 |
| largest node, MiB | 8,192 | 8,166 | 7,852; 7,886 | 8,076 |
| seconds that the machine's cores waited for their host | | 58 | 141; 339 | 214 |

The aim of 2,000 is met, with and without a kill. The hot table's wait,
append p99, the $5 and one write gap miss their targets. These are the other whole runs of the last commits, by the same method:

| commit | workload | checkpoint p99 | seconds waited for the host |
| --- | --- | --- | --- |
| 5169163 | `full` | 1,627. It was not run in turn with the later code, which may be slower | not recorded |
| 42882c4 | `full` | **2,175** | 886 |
| 29a2afc | `full-kill` | 1,808; 1,864 | 70; 60 |
| 784315f | `full` | **22,299**, with append p99 at 11,567 and a node at 9,658 MiB. Every check passed | 4,451 |
| 784315f | `full-kill` | **none**: a load process was killed before the burst, perhaps for want of memory, so nothing was checked | 6,007 |

**The figures need cores that are really there.** In the last two runs the host withheld five to ten cores on average. That is the
likely cause, since `full` then met its aim on a calm one. On the busy machine, or with only four cores for the load, bursts with a fault have
taken 3 to 6 s. The only whole run on one shared disk gave 3,912, and predates the fix for [its stalls](../testing/dirty-pages.md).

Most tables are too young here to need maintenance, which later adds 6 to 10% to their requests, or about $0.30 an hour.
[The journal](remaining-time.md) says where the time goes for each missed target.

## Against the baseline and the peers

Checkpoint p99 on the quiet machine, in alternating runs. The [baseline](baseline.md) is commit 4d818e5.
`dense-kill` is `full-kill` with ten minutes' rows gathered in one, so that it can be repeated.

| workload | baseline | later | ratio of the medians |
| --- | --- | --- | --- |
| `dense-kill`, in memory, at de12ba0 | 7,615; 6,857; 7,348 | **1,812; 1,926; 2,022** | 3.8 |
| the same with `--set standby=false`, on about 0.4 fewer cores | | 2,161; 2,918; 2,376 | 3.1 |
| `quiet-burst`, at 8bdf3d9 | 2,310; 2,861; 2,800 | 1,735; 1,699; 1,713 | 1.6 |

The peer is stock Iceberg 1.12 with its rows already in memory. It ran on the same 12 cores and the same blob service,
between these runs of `quiet-burst` at 20cb3ff; [the journal](iceberg-peer.md) has its method. `quiet-burst` is
held by the bucket's rate limit, and at 784315f it gives 1,668 and 1,686, in memory. The peer was not run again, nor ever under
ingest or with a fault.

| 2,000 tables of 2,000 rows, 64 workers | checkpoint p99 | the peer's best over our worst |
| --- | --- | --- |
| buffered Iceberg | 10,539; 10,124; 9,750 | |
| Tidewater | 1,691; 1,626; 1,725 | **5.7** |
| Tidewater with `--set overlap-commits=false`, which holds a worker until its commit as the peer does | 5,227; 5,149 | 1.9 |

Tidewater makes its Parquet pages while it packs, before the clock starts. Lance MemWAL took 42 s for this job, on a store
without rate limits or stalls.

## Other loads

One run each on the busy machine, with older code that had no standby. The `varied` workloads start from `plain`: 200,000 rows a second from 2,000 jobs into
6,000 tables, and 2,000 checkpoints after 35 s.

| workload | what differs | checkpoint p50 / p99 | append p50 / p99 | cores |
| --- | --- | --- | --- | --- |
| `varied/plain` | | 1,007 / 1,767 | 130 / 336 | 4.2 |
| `varied/nested` | 60,000 rows a second of about 1 kB, with lists, maps and structs | 961 / 1,692 | 132 / 390 | 4.1 |
| `varied/wide` | 40,000 rows a second of 200 columns | 1,373 / 2,452 | 137 / 408 | 5.8 |
| `varied/aligned` | every job flushes on the second | 1,059 / 1,818 | 238 / 602 | 3.2 |
| `varied/one-row` | 100,000 batches a second of one row | 1,128 / 2,347 | 140 / 574 | 4.6 |
| `varied/twenty-tables` | 100 checkpoints of 20 tables each | 1,589 / 1,763 | 128 / 314 | 3.7 |
| `varied/bad-store` | the `s3-bad` profile | 1,719 / 3,185 | 331 / 1,126 | 3.6 |

| | target | measured |
| --- | --- | --- |
| 2,000 checkpoints of one tablet that takes 50,000 rows a second (`hot-table`), p99 | 750 | 471; 658; 726 on the busy machine at 56b5cf2, and 863 in an earlier run with four cores for the load |
| one checkpoint on an idle cluster (`varied/lone`), median | 150 | 149, 152 and 135 on 4-core machines; 150 on the busy one |
| a burst with all three nodes just started (`varied/cold`), p99 | | 2,032; 2,008; 1,918, against about 1,580 when warm, and 1,660 with one node restarted |
| the most rows a second with append p99 under 500 (`varied/heavy`) | 1,200,000 | not met above 400,000, with older code that had no standby. At 600,000, p99 was 565 on 5.1 cores. At 800,000 it was 2,968, and the nodes needed 45 s to catch up from a cold start. At 1,200,000 they fell behind, held 10 GiB each, and lost nothing |
| a large scan, against Iceberg's Java reader | no slower | 2,150 over HTTP, against 8,960 to 10,100. With that reader on eight threads, from a tenth faster to a fifth slower. [Method](../lake/large-scans.md) |

## The history check

The [history check](../../../proof/history/README.md) records what clients send and get, and judges the record by the [named promises](../../../docs/guarantees.md). Its
load has splits, maintenance, rival schema changes and creations, every column type, drops, bursts that make passes copy pages,
the table routes, the Python client and the `fresh` warehouse. Every run of commit `784315f` passed.

| where | faults | batches acknowledged | checkpoints |
| --- | --- | --- | --- |
| one machine, seven runs | 192 long and short freezes, kills, stops, cuts from the store, and wiped, old or torn disks | 140,480 | 11,655 |
| six machines, three runs of four clusters each | 187 of such kinds, and 50 of whole machines: partitions, pauses, lost packets, links so slow that nodes shed shards, clocks 600 s off, a destroyed node, and power loss on the nodes and the blob service | 230,675 | 17,078 |

Commit `71cbfac` passed three runs on one machine and two on six: 149 faults, 171,338 batches and 14,125 checkpoints.
One more run on six failed because the check's own Python had no time zone files.

It looks for races at about a hundred batches and at most a few megabytes a second, without TLS, on the blob service. The
[journal](../testing/history-check.md) has every run, what earlier ones found, and what the check misses.

## Scenarios on real processes

`scripts/scenario --full NAME` runs each on three node processes over a store with S3's delays. Without `--full` they
fit two cores, and are part of `scripts/test`. Each ends by killing every node and verifying the bucket. The figures are
from virtual machines with 8 AMD EPYC cores, which the nodes, the store and the clients share; ranges cover all runs.

| name | what happens | what must hold | result |
| --- | --- | --- | --- |
| `hot-table` | 50,000 rows/s into one tablet; a checkpoint twice a second, then 2,000 at once | every checkpoint ends, with a true receipt, and the nodes count one seal for each | 2,160 checkpoints, 2,160 seals; p99 0.7 to 1.3 s |
| `burst` | 2,000 new clients checkpoint 2,000 tables of 2,000 rows at once, on 64 workers | none is rejected, each tablet is queued once, and there are at most 4 requests a tablet | 4.00 requests; all done in 4.3 to 5.3 s |
| | the workers are stalled, and 2,000 plain HTTP clients repeat `compact` in a tight loop | each is told `queued` or `running`, none is rejected, and each tablet is queued once | 2,000 passes, after 23 to 24 requests a tablet |
| | the same, but the clients wait, and all drop their connections and come back, twice | none is rejected, each tablet is queued once, and there are at most 4 requests a tablet | 4 requests |
| `restarts` | 200 tables are written and checkpointed while a node is killed, wiped or stopped every 20 s, 12 times | each checkpoint ends within 20 s on its first ticket, and so do tickets sealed just before each restart | 13,700 to 15,500 checkpoints; p99 1.9 to 3.1 s, at most 6.5 s |
| `frozen-owner` | an owner is frozen with its commit on the wire, or its files. It wakes after a takeover, 100 merges, maintenance and its epoch's last sweep | it acknowledges none of the appends that it holds, the store refuses its commit, and each row appears once | holds |

## Churn

[`churn`](../../../workloads/FORMAT.md) runs for 8 minutes on a failing store: 100,000 rows/s into 8,000 tables, preempted jobs,
five bursts of 2,000 checkpoints of which 30% are abandoned, and 12 node faults. Each run had 8 cores of a busy machine.

```sh
./tidewater bench --workload workloads/churn.json --node-cores 2 --seed N
```

| commit | seed | rows acknowledged | lost, doubled, wrong, false or unfinished | checkpoint p99 | append p99 / max | longest write gap |
| --- | --- | --- | --- | --- | --- | --- |
| `784315f` | 610703 | 48,000,036 | 0 | 4.2 s | 4.4 / 19.3 s | 6.4 s |
| | 610717 | 48,000,020 | 0 | 3.7 s | 4.1 / 29.4 s | 5.9 s |
| | 610739 | 48,000,017 | 0 | 4.0 s | 4.1 / 19.6 s | 7.2 s |
| `71cbfac` | 610757 | 48,000,051 | 0 | 4.0 s | 4.3 / 19.9 s | 5.4 s |
| | 610771 | 47,999,976 | 0 | 5.5 s | 4.3 / 19.9 s | 6.4 s |

The longest appends include the time for which their job was preempted.

`verify` was run on the last bucket. It found it sound, and counted exactly the rows acknowledged.

## The simulator

100,000 seeds passed on commit 71cbfac, which is about 1,000 simulated hours. Of over a million on earlier commits
[three failed](../testing/simulator.md), and their causes were fixed. One AMD EPYC core ran about 14 seeds a second.

## Idling and restarts

These come from [the bench](../../../docs/bench.md), with three nodes, the blob service (`s3` profile) and the load together
on 8 cores of an AMD EPYC. Every row was checked.

```sh
./tidewater bench --workload workloads/idle.json --node-cores 0 --node-jvm-flag=-Xmx1g
./tidewater bench --workload workloads/restarts.json --node-cores 0 --node-jvm-flag=-Xmx5g
```

| 30,000 tables | result |
| --- | --- |
| idle for five minutes | 309 PUTs, 288 LISTs and 186 GETs, which is $0.037 an hour |
| a rolling restart at 40,000 rows/s, with checkpoints and scans; three runs | no request failed; the slowest append took 0.8 s |
| all nodes killed and their disks emptied under that load; six times | every append that fell due in the five seconds after the kill was acknowledged 8.2 to 10.7 s after the processes started, and waits were normal a second or two later |

A cold start is bound by processor time. With about half of those cores it took over 15 s.

## The soak

8,000 rows/s go into 3,000 tables, with checkpoints and scans. Every three minutes one of two nodes is killed, stopped or
wiped, and the third stays up. Merging and deleting run 15 times faster than by default. The plot needs matplotlib.

```sh
scripts/soak /tmp/soak                    # 65 minutes, and about 7 GB of disk
scripts/plot-soak.py /tmp/soak soak.png
```

![Memory, objects, bytes, backlog and waits over the soak](../testing/soak-level.png)

This run of commit `29a2afc` had `duration_s` doubled, and five cores of a shared AMD EPYC machine. It took 58 million rows through 40 faults in
121 minutes. No row was lost or doubled, and no table waited over 7.4 s for a write.

| what | over the run |
| --- | --- |
| objects in the bucket | level at 320,000 from minute 22. Bytes grow with the rows |
| backlog, and appends' waits | flat |
| resident memory, with the whole heap of 1 GiB | its peaks stay at 1,400 to 1,407 MB, by quarter. Its floor gained 11 MB in the last hour: 4 of compiled code and buffers, which the JVM bounds, and 7 that were freed but not yet given back |
| live heap | about 100 MB at first, and level at 130 from minute 80. The rise is in byte arrays, [probably pooled buffers](../testing/soak.md#two-hours) |
| CPU, and checkpoints' waits | CPU nearly doubles, and the median wait goes from 0.36 to 0.51 s. The machine slowed: the load generator's CPU, for constant work, doubled too. The peaks are kills and restarts |

## The command line

Wall time of the whole command, from an unpacked tarball; from a checkout it is within 0.03 s of that. The machine is an
8-core AMD EPYC VM that also runs `tidewater dev --blob-profile s3`, so a command's time includes the store's delays. A
command sends its first request after about 0.17 s. VMs of this kind differ by up to a factor of 2, and a machine whose
cores are all busy takes twice as long or more.

| command | median of 21 runs | range | on 2 cores | over TLS |
| --- | --- | --- | --- | --- |
| `status` | 0.20 s | 0.18-0.25 s | 0.25 s | 0.34 s |
| `--help` | 0.24 s | 0.20-0.27 s | | |
| `scan --count` | 0.24 s | 0.19-0.31 s | | |
| `table describe` | 0.25 s | 0.22-0.29 s | | |
| `checkpoint`, with no new rows | 0.25 s | 0.20-0.34 s | | |
| `scan --limit 5` | 0.28 s | 0.24-0.40 s | 0.37 s | |
| `table list` | 0.32 s | 0.29-0.44 s | 0.36 s | 0.48 s |
| `scan` of `airports.csv`'s 3,376 rows as CSV | 0.38 s | 0.31-0.48 s | | |
| `append` of 199 rows | 0.64 s | 0.52-0.80 s | | |

The 3 million rows of `flights-3m.parquet`, saved in each format, one or two runs each:

| format | size | `table create --like` | `append` | `scan --format` |
| --- | --- | --- | --- | --- |
| Parquet | 13 MB | 0.4 s | 4.4 s (five runs, 3.3-5.6 s) | 1.0 s |
| Arrow | 57 MB | 0.5 s | 3.3 s | 0.7 s |
| CSV | 126 MB | 3.8 s | 4.3 s | 1.8 s |
| JSON Lines | 276 MB | 6.3 s | 4.3 s | 1.9 s |

Memory does not grow with the file: 15 million flights load from 529 MB of CSV with `-Xmx256m`. Both named files come from
the `vega-datasets` package. To repeat a line, run `time tidewater ...` in a loop.

## The row encoding

CPU time of one thread for a batch of 200-byte rows in 10 columns, on an AMD EPYC with JDK 25. Each cell spans two runs on
a busy machine, so read it as an order of magnitude.

| Step | 3 rows | 13 rows | 100,000 rows |
| --- | --- | --- | --- |
| Encode | 0.7-2.8 µs | 1.7-3.5 µs | 9 ms |
| Validate | 0.15-0.23 µs | 0.27-0.36 µs | 1.8-1.9 ms |
| Decode | 0.8 µs | 1.3-1.9 µs | 5-6 ms |
| Decode 600 batches into one (one run) | 0.18 ms | 0.57 ms | |
| Read and check an Arrow stream | 6-8 µs | 11-12 µs | 22 ms (one run) |
| Read and check JSON Lines | 9-13 µs | 40 µs | 300 ms |

## The store client

Three clients in one process on 12 cores, against the blob service on 4 (`s3` profile), on a shared AMD EPYC machine.
Twelve logs are written throughout. The ranges cover five bursts after a first, cold one.

| burst | the rate limit's floor | p99 done | last done | log write median / p99 |
| --- | --- | --- | --- | --- |
| 8,000 uploads of 8 KiB | 1.33 s | 1.39 to 1.44 s | 1.50 to 1.59 s | 40 to 49 / 168 to 219 ms |
| 10,000 ranged reads | 0.82 s | 0.84 to 0.92 s | 0.91 to 1.06 s | 37 to 49 / 116 to 173 ms |

## Parquet and Iceberg alone

CPU time of one thread, without garbage collection or JIT compilation, on an AMD EPYC shared with other work; runs
differ by up to 30%. Rows have ten columns and about 200 bytes, half of them free text.

| `merge` | 1 row | 100 | 1,500 | 40,000 |
| --- | --- | --- | --- | --- |
| Encoding | 0.02 ms | 0.11 ms | 1.2 ms | 29 ms |
| File | 1.5 kB | 13 kB | 132 kB | 3.1 MB |

A commit (manifest, list and metadata) takes 0.06 ms in a tight loop, and 0.4 ms between merges.

| `burst`: 2,000 merges, 13.3 million rows | Encoding | Commits |
| --- | --- | --- |
| In a fresh JVM | 13.8 s | 2.4 s |
| Warm | 10.7 s | 0.8 s |

| `history`: 100 rows every ten minutes | After 200 commits | After 10,000 |
| --- | --- | --- |
| Commit | 0.20 ms | 0.15 ms |
| Metadata file and manifest list | 9.0 kB | 9.1 kB |
| Data files, all small | 7.1 | 12.4 |
| Rewrites of the average row | 2.8 | 4.8 |

After those 10,000 commits Iceberg's generic Java reader scans the million rows in 0.78 s, against 0.77 s for the same
rows written once. Tidewater's own scan takes 0.3 to 0.4 s; [the journal](../lake/large-scans.md) compares them over HTTP.
