Superseded by [one scheduler](one-scheduler.md).

# Queue order in a burst

*Which table goes first?*

## The problem

In a burst the hot table wants its checkpoint in 1 s, and 1,999 small tables want theirs in 2 s. The hot table has the most
rows and the most steps: a pass for each of its four tablets, then offers to its home, then versions. Each step joins a
queue, for a worker or for the store.

## Options

| option | passes | uploads |
| --- | --- | --- |
| four lanes | weighted lanes for tables of several tablets, small tablets, large ones (over 2 MiB) and background work | by urgency: a table of several tablets first, background work last |
| three lanes | the same, with small and large in one lane | by urgency |
| two lanes | one for checkpoints, one for background work | by urgency |
| first come | one queue, background work included | first come |
| smallest first | checkpoints by size, then background work | first come |

Commit 88cae63, "Try fewer lanes for passes, and uploads without urgency", has the first four: give the nodes
`-Dtidewater.passLanes=1` to `4`, and `-Dtidewater.noUrgency=true`. Smallest first is `-Dtidewater.passOrder=smallest-first` at 0a0fe43.

## A first try that settled nothing

`dense` at a quarter of its rows, on three nodes of 2 cores on shared hosts, four to six runs each. Times are in ms.

| option | median p99 | its range | median hot table |
| --- | --- | --- | --- |
| four lanes | 3,803 | 2,335 to 4,053 | 3,707 |
| four lanes, no urgency | 3,306 | 2,703 to 3,414 | 3,478 |
| first come | 2,572 | 2,247 to 4,252 | 3,106 |
| smallest first | 3,050 | 2,388 to 3,676 | 3,647 |

First come looked best, but one option's runs differed more than the options did. These clusters were short of CPU and
never throttled, so the queue for the store was not tested at all. Smallest first was dropped here: it gained nothing, and a
steady flow of small checkpoints could hold a large tablet back for ever.

## Measured

`varied/mixed-sizes` appends 400,000 rows a second. Twice, 22 s apart, it checkpoints 1,900 small tables, 99 large ones
with 40% of the rows, and the hot one. That is about 670 passes for each node's 21 workers, and the store throttles.

```sh
./tidewater bench --workload workloads/varied/mixed-sizes.json --seed $RANDOM --keep /dev/shm/run --node-jvm-flag=-Dtidewater.passLanes=3
```

Three rounds in shuffled order with fresh seeds, on a 32-core machine. Every run passed its checks. Each cell is the median
of six bursts, and their range.

At 4805570 all clients arrive together:

| option | small p99 | large p50 | large p99 | hot table |
| --- | --- | --- | --- | --- |
| four lanes | 1,613 (1,541 to 1,656) | 1,436 (1,317 to 1,523) | 1,796 (1,703 to 1,842) | 1,422 (935 to 1,737) |
| two lanes | 1,652 (1,576 to 1,742) | 929 (779 to 1,067) | 1,699 (1,585 to 1,911) | 1,367 (1,089 to 1,498) |
| first come | 1,663 (1,574 to 2,286) | 1,212 (838 to 1,752) | 1,733 (1,661 to 2,333) | 1,877 (1,801 to 2,669) |

That order is kind to a single lane, so the workload now sends the large tables 200 ms ahead. These runs shared the
machine with a scan benchmark on other cores:

| option | small p99 | large p50 | large p99 | hot table |
| --- | --- | --- | --- | --- |
| four lanes | 1,638 (1,540 to 1,764) | 696 (634 to 741) | 1,255 (859 to 1,729) | 1,390 (1,099 to 1,798) |
| **three lanes** | 1,690 (1,542 to 2,800) | 583 (512 to 1,551) | 1,010 (845 to 2,824) | 1,572 (1,104 to 2,601) |

The worst figures of first come and of three lanes are each from one run, which came early in
its sitting and was never throttled. It used a quarter more CPU than the others, so I blame the machine. Without that run,
three lanes had a small p99 of 1,584 and the hot table 1,281, and first come's hot table still took over 1,800.

## The choice

Three lanes, and urgency.

- **The small tables do not care.** The store's rate limit sets their p99, whatever the order.
- **First come makes the hot table last,** by half a second, because each of its rounds of uploads waits behind the whole burst.
  Urgency mends that.
- **The lane for large tablets is gone.** It dates from when a pass encoded its rows. Now that a burst copies pages, it
  bought the small tables 50 ms at most, and cost the large ones up to half a second.
- **The hot table's lane stays,** on thin evidence. Its medians are the same with two lanes, but in the second, warm burst
  it took 935, 980 and 1,340 with the lane, against 1,089, 1,204 and 1,388. It is also what lets that table pass a queue of
  partitioned tables, whose passes cannot copy. The bench has no such tables, so that case was not measured.

Within a lane a pass waits only for those that came before it, and busy lanes share the workers by weight, so nothing starves.
