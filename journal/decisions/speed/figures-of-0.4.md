# The figures that release 0.4 published

These stood in the manual of 0.4. Most were measured on 0.3. They are kept here because later releases have not run all of them again.

## Method

Every run passed its [checks](../../../docs/bench.md#checks), which read back a sample of the tables: usually an eighth, and 1 in 32 for `full`. Seeds were fresh. A figure from one run is only a guide.
Times are in ms, from when the work fell due.

```sh
./tidewater bench --workload workloads/full.json --deployed --seed $RANDOM    # or another workload below
```

- **The main load** (`full`): 6,000 jobs append 400,000 rows a second, of about 200 bytes, into 30,000 tables. After ten minutes
  2,000 new clients checkpoint at once, on 64 workers. `dense` gathers the same rows for its burst in one minute.
  [The other workloads](../../../workloads/FORMAT.md) vary it.
- **[As deployed](../../../docs/bench.md#as-deployed):** tokens and TLS on every link, eight buckets and day partitions. The store is the
  [blob service](../../../docs/object-stores.md#the-blob-service), with S3's delays and rate limits. `--buckets 1` gives the one-bucket figure.
- **The machine:** a 32-core AMD EPYC (Zen 3) VM that runs nothing else. Three nodes with default settings have 4 cores each, the blob
  service 6 and the load 14. A host that withholds cores makes a burst several times slower.

## Figures

Each figure is one run. These runs of `dense` alternated, shortly before this release's last fixes. The host withheld more CPU from 0.3's runs, so this release's lower checkpoint p99 is no proof of a gain.

| measure | aim | this release | 0.3 |
| --- | --- | --- | --- |
| checkpoint p99 | 800, missed | 1,520; 1,692; 1,558 | 1,843; 1,863; 1,373 |
| the hot table's checkpoint | 1,000, missed | 1,561; 1,747; 1,434 | 1,509; 2,175; 1,339 |
| append p50 | | 202; 197; 198 | 205; 200; 198 |
| append p99 | 350, missed once | 358; 342; 344 | 379; 348; 349 |
| scan p50 | | 128; 86; 116 | 96; 105; 101 |
| cores before the burst | 1.8, missed | 2.97; 3.11; 2.97 | 3.32; 2.88; 2.77 |
| GETs | | 20,084; 20,238; 20,260 | 19,952; 19,938; 19,928 |
| dollars an hour between bursts | 7.00 | 6.79; 6.68; 6.69 | 6.74; 6.58; 6.71 |

This release is worse in three medians that lie above 0.3's range. Scan p50 is 15% slower, though each run makes only 90 scans. GETs are 1.5% more, and higher in every run. An hour with the burst costs 10.07 dollars against 10.06.

Other medians are worse but within 0.3's range: scan p99 by 13%, append p99 in the burst by 4%, cores by 3 to 4%, the hot table's checkpoint by 3% and the longest gap in writes by 1%. Three runs cannot tell those from noise. The largest node of any run was this release's, at 6,454 MB against 6,143.

All other figures on this page are of release 0.3. A † marks an older build, and a § one with three trial changes that were left out.

| workload | measure | aim | 0.3 | 0.2 |
| --- | --- | --- | --- | --- |
| `full` | checkpoint p99 | 800, missed | 1,311 | |
| | the hot table's checkpoint | 1,000, missed | 1,266 | |
| | append p99 | 350 | 318 | |
| | cores of all nodes before the burst | 1.8, missed | 2.68 | |
| | store requests, dollars an hour | 7.00 | 6.80, or 7.04 with the burst | |
| | the largest node, MB | 8,192 | 6,600 | |
| | the oldest unmerged row, s | 600 | 592 | |
| `dense-kill` | checkpoint p99 | 1,500, missed | 2,820; 3,693; 2,273 | 3,498 |
| | append p99 | | 1,210; 2,767; 774 | 753 |
| | the longest gap in a table's writes | | 2,673; 4,429; 1,897 | 1,892 |
| `full-kill` | checkpoint p99 | 1,500, missed | 4,981§; 3,283† | |
| `full-pause` | checkpoint p99 | 2,500, missed | 3,720† | |
| `one-node` | checkpoint p99 | 2,500, missed | 7,590† | |
| `many-tables` | checkpoint p99 | 1,300, missed | 4,086; 2,841† | |
| `burst-then-read` | p99 until read | 1,500, missed | 1,647 | |
| `whole-job` | p99 until committed | 2,500, missed | 2,966, and 5,407 for the hot table | |
| `quiet-burst` | checkpoint p99 | a twelfth of buffered Iceberg's 10,516, missed | 1,571; 1,170† | |
| `cold-restart` | the longest gap in writes, less the outage | 10,000, missed | 43,600; 24,900§ | |

- The load's cores were full for 704 ms of `burst-then-read`'s burst, and limited it.
- The host withheld nearly one core around `burst-then-read`, `many-tables` and `quiet-burst`, and over three in the slower `cold-restart`.
- Release 0.2's kill struck up to a second later than 0.3's.
- On one node, 500 checkpoints took 900 beside a large delete, and 910 without it.† The aim is at most 1.3 times.
- `full` needs about 70 GB of disk with `--set cache-size=8GiB`, which its run had.
- On older builds, `dense` took 2,883 on one bucket, and 1,947 beside a backup, which copied 26 million rows in 29 s.

## Under trouble

These are single runs of [`scripts/trouble`](../../../docs/bench.md#trouble), side by side with a core for each node, the load's included. Without trouble, such small nodes have an append p99 of 0.5 s and a burst of 4.5 s.
A ‡ marks a host that withheld four cores, which made those about 2 s and 7.5 s. The last four rows ran separately, on larger nodes.

| scenario | aim | measured |
| --- | --- | --- |
| `bucket-narrow`, `bucket-slow` | 90% of rows served | all served‡ |
| `bucket-down` | under 200 connections opened | 191‡ |
| `link-lossy` | 90% of its tables' rows served | all served, with an append p99 of 5.2 s† |
| `node-crawls`; `two-crawl` and `node-stutters` | the same | all served, with an append p99 of 2.7 s; up to 6.6 s† |
| `all-crawl` | 60% of rows served, no claim lost, back in 10 s | 33%, two lost, 11 s, missed; 13%† on twelve nodes |
| `kill-third`, of twelve | other tables' burst at most twice as long | 13.0 s, against 6.1 before and 8.8 after |
| `overload-mild`; `overload-twice` | 90% of capacity stored | 77%, missed; 91%‡ |
| | other tables keep an append p99 of 2 s | 10.9 s; 9.5 s‡, missed |
| `reconnect` | a burst at most twice as long | 7.9 s, against 4.3 before |
| `rolling-restart` | append p99 of 1 s | 2.2 s, and 5.0 s afterwards‡, missed; 0.91 and 1.01 s† |
| `double` | append p99 of 1 s | 0.85 s† |
| `hot-tablet` | 600,000 rows a second, with checkpoints under 2 s | 608,000 at 2.2 s†, missed |
| `small-batches` | 400,000 rows a second | 431,000 |
| `large-batches` | 1.3 million | 1.28 million, missed |
| `many-tables`, with a million | listing in 1 s; a takeover in 2 s | 0.54 s; 3.9 s†, missed |

`overload-thrice` has no figure.

[Scaling](../../../docs/scaling.md) has larger clusters, and [the Python client](../../../docs/python-client.md#costs) its own rates.
[The journal](../../README.md) has earlier runs, and the methods for the peers: [stock Iceberg](iceberg-peer.md) and
[Kafka with the Iceberg sink](kafka-peer.md).
On 1,000 tables, [our Kafka sink](../../../docs/kafka.md) stores [1.8 to 1.9 times that sink's rows for each core](kafka-sink-beside-icebergs.md) from JSON, and 2.2 times from binary records, broker and node included.

## Thirty nodes

`ten-times` is 4 million rows a second into 300,000 tables, with 20,000 checkpoints at once. **Thirty nodes of 4 cores store it all, and nearly always miss the targets for waiting.**

It ran [from several machines](../../../docs/bench.md#load-from-several-machines), with bursts 30 s apart, TLS, default settings and 80 buckets. Every node had its own virtual machine.
Traffic was tunnelled, processors differed, and hosts withheld up to half of any machine's cores.
Two builds alternated. The newer lacked release 0.3's last fixes.

Figures are checkpoint p99s in seconds, one for each burst, with the hot table's wait in brackets.

| case | target | the newer build | the earlier build |
| --- | --- | --- | --- |
| three nodes at a tenth of the load, median of ten | | 1.2 (1.2) | 1.4 (1.5) |
| no fault | 2, and 1.5 times that of three | 3.7 (5.0); 1.8 (2.5); 3.8 (4.7); 2.04 (2.0) | 3.7 (5.4); 2.1 (3.2); 7.9 (5.2); 4.1 (4.4) |
| three nodes killed | 3 | 4.4 (6.8); 13.4 (16.6) | 3.8 (5.0); 5.3 (9.6) |
| one node frozen | 3 | 8.7 (9.9); 3.3 (5.3) | 3.2 (3.7); 5.3 (5.8) |
| a slow node and a narrow store | 4, for tables with files elsewhere | at least 15.5 (12.4) | not run |
| twelve restarts, 8 s apart | append p99 of 1 | median second 3.1; worst 12.9 | not run |
| twice the load for a minute | keeps 90% of its highest rate, and catches up | rate not measured; caught up in 10 s | not run |

The median checkpoint took 1.0 to 1.6 s. Starved nodes and moving shards made most tails.
Each run read back about 2% of the tables, without the hot one, and found no row lost, doubled or wrong. Fewer nodes were not tried.
On five machines, an earlier build passed the history check through seven network cuts and six power losses.
