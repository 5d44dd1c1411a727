# The long runs on 0.4

An independent model-run review of the fault tests made the first of these runs side by side, before the last fixes, on seven crowded cores.

## Mutations

All 73 were run, in twelve minutes on three cores. [One survived](../../bugs/testing/n641-a-dial-budget-that-no-test-held.md), and its test was mended.

## The scripts of N1 to N75 and K1 to K36

Of 104 scripts, 96 passed. Each ran once, without its control. K2's, which [failed on 0.3.0](old-reproductions-run-again.md), is among them.

| script | what it showed | verdict |
| --- | --- | --- |
| N14 | `flush()` returned before a future was done, in 1 of 40 jobs | [a new bug](../../bugs/clients/n644-flush-outran-the-last-future.md), fixed. The script then passed |
| N57 | A full node got one of a killed node's four shards | It had passed on 0.3.0. But a standby is chosen without regard to its load, [as was judged sound for K165](verdicts-on-loosened-tests.md). [Both releases do so](../../bugs/control/k16-one-survivor-takes-every-shard.md) if the node lags before it is set aside |
| N65 | Polars panics | open, as before |
| N6 | The nodes refuse a bucket that was wound back, since their disks now show it | no longer fits. `test_no_ticket_or_writer_outlives_a_restore` covers it |
| K7 | `accept-loss` gave up a short log in a torn copy, and named all 12 tables as unreadable. The status was `degraded` | no longer fits: the script wants those tables to be read |
| N2 on a copy, K3, K4 | the same as on 0.3.0 | no longer fit |

## New seeds

3,400 were run, from 31000000. Two failed: [a backup lost files](../../bugs/repair/n643-a-superseded-run-passed-for-the-last.md), and [a check was wrong](../../bugs/testing/n645-an-empty-batch-of-an-undone-drop.md).

## The soak

It passed, through 20 faults: 29,280,000 rows, none lost, doubled or wrong, and no false checkpoint. It is the first since [K123's fix](../../bugs/lake/k123-encoders-buffers-only-grew.md).

| quarter | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| live heap, MiB, the median of five | 154 | 153 | 164 | 169 |

Before the fix it rose from 155 to 219. Single readings now lie between 138 and 185, so a slow creep is not ruled out. Most of the rise is in byte arrays.
Its waits show nothing, since the other runs took its cores: the append p99 was 7 s. The store took 10 GB of disk.

## Later runs

25,500 more seeds, from 41000000, 42000000 and 43000000, gave five failures: N773, N851, N852, N853 and N854. The last stays open.
After the last change to the node, 25,000 more, from 61000000, 62000000 and 63000000, gave one. That is seed 61004183, whose trace has the same steps and the same warning as N854.
Only the order of `accept-loss`'s requests and a rule for loading JSON changed after those. All 73 mutations were caught again.

Of the 78 scripts of N101 to N171, 74 passed, two of them at a second try after they could not run. N154 and N163 still show.
N147's ends at the refusal that its fix gives, and N142's can no longer get its job ahead of its input. They ran before the last fixes.

An independent model-run check of a record against the promises found no violation before the last fixes. After them, seven of its nine stages held.
The other two flagged only the new refusal of an HTTP replacement without a body. One held once it allowed for that, and the other, which fuzzes values, was not run again.
