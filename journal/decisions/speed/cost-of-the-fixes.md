# What the fixes cost together

*What did the bugs' fixes cost together?*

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
the PUTs are mostly [K9](../../bugs/table/k9-stored-table-an-hour-old.md)'s versions and the second copy of heartbeats, and the GETs mostly the reads beside each log write, for K1.

In the first released run the stand-in store's cores were full for half a second of the burst. The timed commit has the fixes to buckets, peers, budgets, restores and publishing. It lacks the later
ones, to stock readers, receipts, opens, placement and the log's read-backs.

## With the later fixes

The same method, on another such VM, with 5fdd109c. Every run passed its checks. The host kept each run's cores waiting for 13 to 38 s in all, of about 1,500 s used.

| | released | with the fixes |
| --- | --- | --- |
| checkpoint p50, ms | 1,292, 1,264, 1,514 | 1,577, 1,250, 1,312 |
| checkpoint p99 | 1,925, 2,109, 2,273 | 2,460, 1,780, 1,935 |
| the hot table's checkpoint | 1,833, 2,057, 2,070 | 2,279, 1,850, 1,862 |
| append p50 | 146, 148, 146 | 150, 149, 150 |
| append p99 | 350, 365, 362 | 372, 333, 364 |
| append p99 in the burst | 416, 623, 416 | 537, 467, 465 |
| nodes' cores before the burst | 3.28, 3.47, 3.43 | 3.52, 3.42, 3.31 |
| PUTs | 17,099, 17,105, 17,328 | 23,914, 23,836, 23,912 |
| GETs | 7,148, 7,154, 7,139 | 17,625, 17,677, 17,548 |
| dollars an hour before the burst | 3.80, 3.79, 3.85 | 6.92, 6.86, 6.87 |

**The steady bill is 81% higher** than the release's, and appends take 4 ms more. The medians of the other waits and of CPU lie within the release's range, though the worst checkpoints of all six runs were
with the fixes. This load adds no column and meets no fault, so it does not measure the rewriting of older files, nor the changes to takeovers.

## With all of them

The same method, with 0a96f8c3, after which only one condition in a takeover changed. Every run passed its checks. The host kept each run's cores waiting for 2 to 13 s in all.

| | released | with the fixes |
| --- | --- | --- |
| checkpoint p50, ms | 2,064, 1,356, 1,308 | 1,742, 1,511, 1,225 |
| checkpoint p99 | 2,282, 1,924, 1,944 | 2,703, 2,386, 1,888 |
| the hot table's checkpoint | 2,585, 1,927, 1,768 | 2,552, 2,433, 1,803 |
| append p50 | 149, 147, 146 | 153, 152, 149 |
| append p99 | 729, 330, 323 | 436, 393, 367 |
| nodes' cores before the burst | 3.59, 3.31, 3.32 | 3.68, 3.91, 3.42 |
| PUTs | 17,112, 17,330, 17,381 | 24,159, 24,022, 23,996 |
| GETs | 7,031, 7,167, 7,256 | 17,525, 17,546, 17,694 |
| dollars an hour before the burst | 3.87, 3.87, 3.86 | 7.03, 7.00, 6.95 |

**The median checkpoint p99 is 23% longer, the nodes use 11% more CPU, and the steady bill is 81% higher.** The ranges of the first two overlap, and the earlier comparisons showed less, so three runs cannot say how much of that
is the fixes'. In the first released run the stand-in store's cores were full for half of the burst. Only the hot table has several tablets, and so waits for [the mark before an offer](../../bugs/repair/loss-that-only-another-shard-shows.md).

## The fixes since 0.3

The same method with `--check 0/8`, on release 0.3 (9cbbed40) and df4663c8. Every run passed its checks, and none is left out. Figures that are worse in the median are in bold.

| | 0.3 | with the fixes |
| --- | --- | --- |
| seed | 8994; 8793; 3152 | 30483; 31927; 29307 |
| checkpoint p50, ms | 1,221; 1,230; 978 | 1,127; 1,159; 1,136 |
| checkpoint p99 | 1,843; 1,863; 1,373 | 1,520; 1,692; 1,558 |
| the hot table's checkpoint | 1,509; 2,175; 1,339 | **1,561; 1,747; 1,434** |
| append p50 | 205; 200; 198 | 202; 197; 198 |
| append p99 | 379; 348; 349 | 358; 342; 344 |
| append p99 in the burst | 471; 414; 397 | **473; 430; 340** |
| the longest gap in writes | 480; 546; 391 | **484; 518; 385** |
| scan p50, of 90 | 96; 105; 101 | **128; 86; 116** |
| scan p99 | 548; 376; 309 | **376; 424; 443** |
| base scan p50, of 31 to 51 | 215; 195; 180 | 169; 178; 186 |
| p99 until read | 2,081; 1,974; 1,499 | 1,712; 1,827; 1,745 |
| nodes' cores before the burst | 3.32; 2.88; 2.77 | **2.97; 3.11; 2.97** |
| nodes' cores when steady | 3.32; 2.84; 2.73 | **2.93; 3.03; 2.96** |
| nodes' cores overall | 3.68; 3.16; 2.99 | **3.22; 3.31; 3.25** |
| the largest node, MB | 6,143; 5,928; 6,078 | 6,454; 5,928; 5,928 |
| PUTs | 23,315; 22,923; 23,311 | 23,450; 23,215; 23,311 |
| GETs | 19,952; 19,938; 19,928 | **20,084; 20,238; 20,260** |
| dollars an hour between bursts | 6.74; 6.58; 6.71 | 6.79; 6.68; 6.69 |
| dollars an hour with the burst | 10.06; 9.91; 10.06 | **10.12; 10.03; 10.07** |
| waiting for the host's cores, s | 19.0; 4.6; 7.6 | 0.8; 2.8; 2.6 |

**Scan p50 is 15% slower and GETs are 1.5% more.** Those medians lie above 0.3's range, as does the bill with the burst, by a cent. Only the GETs are higher in every run. The other worse medians lie within 0.3's range.
The largest node and the highest bills of all six runs were with the fixes.

The median checkpoint p99 is 15% shorter, which shows no gain: it lies within 0.3's range, and the host kept 0.3's runs waiting longer. A like comparison with the earlier cdb81901 had it 8% longer (1,632; 1,760; 1,565 against 1,510; 1,865; 1,405),
and scan p50 15% slower then too (106 against 92). This load meets no fault and uses neither the connectors nor the Python client, so it does not time the fixes to those.
