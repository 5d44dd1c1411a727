# A test for every known issue

*What became of the known issues that no test showed?*

## The problem

Each open bug should have a test that is expected to fail. Sixteen rows of the known issues had none, so nobody could tell a fault from a memory of one, or notice when it had gone.
An independent model-run test went through twelve of them. The others, on Debezium, erased rows, separate machines and a narrow store, have entries of their own.

## What became of each

The order of preference was a fix, then a test, and only then another page.

| row | outcome |
| --- | --- |
| `--key` with a comma | **Fixed.** `scan --columns` and `--partition-by` had the same fault, which nobody had listed |
| `commit_forgotten` after `restore --table` | [**Fixed**](../../bugs/shard/n282-widening-hides-repeats.md), by one optional stored field |
| `--trust-copies` with over 1,000 tables | [**Fixed**](../../bugs/repair/n882-trusting-run-and-a-damaged-pack.md). A trusting run now reads every pack that tables share |
| two lost entries under `runs/` | [**Fixed**](../../bugs/repair/n816-lost-entry-of-a-failed-run.md) |
| a flood into a few tables of busy nodes | **Tested, and worse than the row said.** See below |
| a stall after a node turned slow, for an unknown reason | **Reproduced, with a cause.** See below |
| a slow node that is not drained | **Tested**, for a node with far more load and for one with a single shard. Its third case, a busy node beside another late one, is a rule that the manual states. Two such nodes in the simulator were relieved after 50 s or not within the minute |
| creating 30,000 tables has hung | [Not reproduced](../../bugs/testing/a-set-up-that-never-ended.md), and now only in the journal |
| every node gets a quarter of its CPU; other programs keep the machine busy | Limits, now under sizing. `TroubleTest` holds crawling nodes to 60% of their load. [Real nodes served far less](../control/when-every-node-is-starved.md), so the manual gives no share |
| given-up files are never deleted | Intended, since they may be the last copy of rows. The page on repair says so |
| `work` counts one tablet below level 5 | A limit that ends with the upgrade, now beside that field |

Two rows that had tests were small enough to fix too: [uuids with Polars 1.33](../../bugs/clients/n756-n757-older-pandas-and-polars.md), and [a restore's damaged `stripe` or `buckets/N`](../../bugs/repair/n818-damaged-place-stops-a-restore.md).

## The flood

Three simulated nodes got four times their normal load, with the excess going to a few tables. These are the p99s of the other tables' appends on seeds 1 to 4, in seconds. The aim is 2.

| a node has | p99 |
| --- | --- |
| 0.3 of a core | 15.3, 4.4, 5.1, 4.7 |
| 0.25 of a core, as in the test | 11.3, 17.3, 19.2, 17.2 |

The row had said "several seconds", and now says over 10.

## The slow node that was not drained

[One real run](../shard/passes-on-the-standby.md) on a crowded host stalled for 5 s, and left three untested guesses. The first is enough to cause that, though the run's logs are gone and cannot confirm it.
One of three simulated nodes begins to lose 60% of its time, before a burst.

| the other two | it is relieved after, s | the burst's p99, s |
| --- | --- | --- |
| run freely, 8 seeds | 1.1 to 1.4 | not recorded |
| lose a steady 25%, 8 seeds | 1.2 to 1.5 | not recorded |
| pause for 200 ms every 2 s, 2 seeds | 1.3 and 3.0 | not recorded |
| pause for 100 ms every 0.5 or 1 s, together | 4.5 to 7.8 | 2.6 to 5.0 |
| the same by turns, or every 0.63 s | not before the trouble ends, 17 or 25 s later | 4.8 to 5.6 |

My first guess, a steady loss on every node, showed nothing. A node counts as starved only if it loses twice what the median node does in its *worst* sample of 200 ms. A pause of 100 ms makes that 50%, and the bar 100%.

**It is not fixed.** The worst sample is what keeps the placer from draining the first node that reports a trouble which all share, and [that mistake](../control/why-a-node-is-slow.md#what-went-wrong-on-the-way) cost five claims.
`PlacementTest` demands no drain at exactly these figures, since a report cannot tell a pause from the start of a shared trouble. Only time can. I would drain a node that has lost over 40%, and twice the median node's *mean*, for three seconds in a row.
That was not built, since there was no time left to try it on real nodes.

## The tests that were already named

Every named test exists and is an expected failure that only its fault can satisfy. I read each against its row.

- One row joined four stalls under a test that shows only the last, a scan at a frozen node. The other three need real links or a million tables, and are now limits under sizing and scaling.
- One row sent operators to a copy under `mirrors/1/`, which a cluster that began with one bucket does not have.
- Four expected failures had no row, since they break an assumption of the guarantees. The page now lists them apart. The other unlisted ones are faults of stock readers, which have their own page.
- Some rows are still wider than their tests. Running out of memory is shown only for a replay, and the wide list only by the form of its blocks.

Nothing checks the page against the tests by itself.
