# What the fixes cost together

`./tidewater bench --workload workloads/dense.json --deployed`, on a quiet 32-core AMD EPYC VM. The released build (81eacd9e) and db9cc4d2 ran alternately, three
times each, with a fresh seed for each run. Every run passed its checks. Nothing was tuned.

| | released | with the fixes |
| --- | --- | --- |
| checkpoint p50, ms | 1,260, 1,403, 1,202 | 1,345, 1,529, 1,223 |
| checkpoint p99 | 1,715, 2,054, 1,993 | 1,976, 2,011, 1,630 |
| the hot table's checkpoint | 1,691, 1,943, 1,856 | 1,852, 2,253, 1,369 |
| append p50 | 145, 144, 145 | 150, 149, 148 |
| append p99 | 333, 319, 327 | 340, 346, 319 |
| append p99 in the burst | 383, 404, 338 | 395, 614, 348 |
| nodes' cores before the burst | 3.00, 3.05, 2.98 | 3.15, 3.17, 3.20 |
| PUTs | 17,235, 17,327, 17,306 | 23,591, 23,671, 23,883 |
| GETs | 7,080, 7,206, 7,143 | 17,451, 17,600, 17,592 |
| dollars an hour before the burst | 3.82, 3.87, 3.85 | 6.74, 6.79, 6.85 |

Checkpoints wait as long as before. Appends take 4 ms more, nodes use 6% more CPU, and **the steady bill is 76% higher**. The fixes were not timed one by one. By arithmetic
the PUTs are mostly [K9](k9-stored-table-an-hour-old.md)'s versions and the second copy of heartbeats, and the GETs mostly the reads beside each log write, for K1.

In the first released run the stand-in store's cores were full for half a second of the burst. The timed commit has the fixes to buckets, peers, budgets, restores and publishing. It lacks the later
ones, to stock readers, receipts, opens, placement and the log's read-backs.
