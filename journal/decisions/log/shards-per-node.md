# Shards per node

*How many logs should a node have?*

## The problem

A shard is one log, with one PUT in flight. Fewer shards mean fewer PUTs, but a dead node's load then falls on fewer
survivors and each replay is longer. The textbook design is at the other end, with a log for each table. No code had to
change for this comparison: `shards`, `shards-per-node=0` and `gather` cover it.

## From one a node to one a table

`shards` stops at 1,000, so the load is 900 tables with a skew of 0.6, 200 jobs that flush every second, and 30,000 rows/s.
At 47 s every table is checkpointed, and 200 ms later a node is killed. Three nodes of 2 cores, the blob service (`s3`)
and the load shared 8 cores, with four such clusters side by side on a 32-core AMD EPYC machine, at commit 4dce03c. Each
row is one run. Times are in ms; appends, cores and dollars are from before the burst.

Beyond six shards a node stretches `gather`, up to five times, and the second column gives the result. Tables are hashed
to shards, so 900 shards are one for each table only on average.

| shards a node | gather | append p50 | p99 | $ an hour | cores | slowest takeover | write gap | checkpoint p99 | start-up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 100 | 107 | 263 | 0.74 | 0.5 | 797 | 1,094 | 2,521 | 7 s |
| 2 | 100 | 115 | 253 | 1.28 | 0.6 | 496 | 972 | 2,779 | 8 s |
| **4** | 100 | 123 | 246 | 2.52 | 0.8 | 448 | 737 | 2,134 | 8 s |
| 8 | 133 | 147 | 268 | 3.78 | 0.9 | 587 | 786 | 2,513 | 10 s |
| 30 | 500 | 373 | 585 | 4.62 | 0.8 | 439 | 750 | 2,540 | 18 s |
| 100 | 500 | 359 | 596 | 13.22 | 1.1 | 681 | 1,165 | 2,413 | 46 s |
| 300 | 500 | 208 | 578 | 21.98 | 1.8 | 1,470 | 1,767 | 2,988 | 78 s |
| 300 | 0 | | | | | | | | over 120 s |

The last row, the pure textbook case, never ran: the bench gave up waiting for the nodes to share the shards out. Shards
move one at a time, which also explains the start-up times above it, but that run's logs were not read.

A log for each table costs $22 an hour for 900 tables, nine times the default. The full load's 30,000 appends a second would
cost $540 an hour at one PUT each, and a bucket takes only 3,500.

## The full load

`dense-kill` on three nodes of 4 cores, alone on the same kind of machine. Each cell has a run at 33bfeaf and one at 4dce03c.

| shards | gather | append p50 | p99 | $ an hour | slowest takeover | write gap | checkpoint p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **12** | **100** | 143; 136 | 385; 290 | 6.02; 6.12 | 701; 604 | 1,393; 1,219 | 3,959; 3,447 |
| 12 | 75 | 120; 122 | 272; 288 | 6.64; 6.63 | 847; 759 | 1,783; 1,428 | 3,625; 3,688 |
| 6 | 50 | 124; 124 | 310; 312 | 5.46; 5.39 | 908; 1,170 | 1,540; 1,758 | 3,605; 4,047 |

The 385 came on a busy host. Four more runs whose steady path was the default's gave 283 to 294.

## The wrong guess

Six shards at 50 ms are allowed as many PUTs as twelve at 100 ms, so they should have taken 50 ms off the tail for the same
price. The median fell by about 12 ms, and the tail rose. A PUT takes 40 ms at the median and 150 ms at p99, more when it is
larger, and a log has one in flight. An unlucky append waits out one slow PUT and then its own, whatever `gather` is. For
the same reason those logs could not keep to 50 ms, which is why they cost less.

## The choice

Four a node, at 100 ms. In the first table, one or two a node are cheaper but take longer to take over, and more than four buy nothing.
At full load, 75 ms buys 15 ms at the median and little or nothing at p99 for $0.50 an hour. Six shards at 50 ms save $0.65 an
hour for 20 ms at p99 and a takeover that is 0.2 to 0.6 s longer, which an operator may prefer. None of them brings the p99
down to 250 ms.
