# A narrow store: its files stay, and get no second copies

*Why did one store of twenty, with a fifth of the bandwidth that it used, hold checkpoints for 22 s? Can their files go elsewhere?*

## The problem

On [thirty machines](../control/thirty-nodes-after-the-cheaper-paths.md) that store had 43 Mbit/s. Its logs left it within seconds, but a twentieth of the tables have their files there, and so set the p99. The aim is 4 s.
**The aim is still missed. The waste is gone, and what is left is the link's own time.**

## Sending new files elsewhere: not built

The plan was to use the mechanism of `bucket add`, by which a table has files in several buckets. Every form of it takes a table from some reader, for as long as those files live, because of a fault that passes.

| where the new files would go | what it would cost |
| --- | --- |
| A bucket at another endpoint | A catalog gives a reader one endpoint for a table, and a location names none. **Every stock reader would fail.** A remote signer can return another URL, but Trino, DuckDB and Polars do not use one |
| A bucket at the same endpoint | ClickHouse, and a policy for one location, would lose the table. It would not help either: the four buckets of that store shared its link |
| Anywhere, until they are copied home | The receipt would name a version that readers cannot open yet, which is a weaker promise and no gain |
| The whole table, by a copy | Its old files must come through the same link. That suits only a benchmark's young tables |

Each would also need a logged record of the folder, at level 5. Today a table's folders follow from its hash, and sweeps, drops, backups and vended keys all rely on that.

**The design that would pass** gives readers one address that reaches every store: a gateway in the nodes, or in front of the stores, which routes by bucket. A table could then log a second folder, and maintenance could bring its files home for ClickHouse.
On one cloud, all buckets have one endpoint already, but there a single bucket's link is seldom the limit.

Reads were no cause. A pass takes its packs from the owner's cache, and the runs below read nothing for a checkpoint from the narrow store.

## What filled the link

I counted each attempt's bytes by kind, in a scratch build. Three nodes and four buckets shared four cores with the load. One bucket had a blob service of its own, behind a kernel queue of 1.08 MB/s (`tc htb`, in a network namespace).

**Second copies took as much of the link as the files did.** How long a request may take before it is copied, and the credit for copies, are learnt from all buckets together. So every upload to the narrow one is overdue, and the sound ones pay for its copies.

| rule | MB of data files; of their copies |
| --- | --- |
| before | 9.6; 12.1, and 12.4; 4.6 |
| One request of a bucket at a time may have copies, and one more for each answer on time (d232ec8e3) | 9.2; 7.9, and 19.6; 12.7 |

That rule failed twice. A large file holds the one place for long, and is sent three times. It also kept a log from copying several stalled writes in a row, which a test requires.

The rule that stayed (`Congestion`) is only for files of 32 KiB or more. One gets no copy while more of that bucket's files are waiting than have lately come on time, unless its own bytes have stood still for 2 s.
These runs had 2,000 tables of more even sizes, and 160 checkpoints a burst. Each is a single run, and each draws other tables for the narrow bucket.

| | MB of data files | of their copies | of retries | checkpoint p95; p99, s |
| --- | --- | --- | --- | --- |
| before, first burst | 9.0 | 7.7 | 0.4 | 8.6; 10.4 |
| before, second | 10.9 | 7.1 | 2.7 | 12.7; 17.8 |
| **after,** first | 8.9 | 0.3 | 0.7 | 7.4; 8.6 |
| **after,** second | 7.9 | 0.6 | 0.4 | 7.6; 9.7 |

A burst now takes about as long as its bytes need. The price: if a sound bucket stalls several files at once and answers no others on time, they wait 2 s for their copies, and not 0.2 s.

A wrong guess: the bench's own relay showed many retries too, and I nearly changed the timeouts. That relay takes a whole body at once, so the kernel sees no progress. A real queue shows it.

## The limit

By arithmetic, the thirty machines' narrow store had 500 checkpoints of about 140 kB each, which is 13 s of its link. The p99 of the burst is the 400th of them. With the link shared evenly that ends after about 6.5 s,
and background merges add up to a half. Sending the smallest first would give 4.2 s, if thirty nodes could agree on an order. **So no design that leaves the files there meets 4 s.**

## What is left

- Logs return after 30 s, since a trial write passes on a narrow link that is idle. Before they leave again they send it packs: 7 MB here, in both builds. The rest doubles each time.
- Background merges share the link with checkpoints. Holding them back would gain about a tenth.
- New tables avoid a silent bucket, but not a slow one. A bucket's delay reads high for a moment whenever many writes begin together, so that would spread a bulk of new tables unevenly, for good.
- Behind a proxy that takes whole bodies, files seem to stand still, and are copied after 2 s.
