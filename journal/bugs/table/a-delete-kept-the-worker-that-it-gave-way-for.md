# A delete that gave way to a burst kept the worker that the burst needed

**Found by** an independent model-run test: `proof/history/check-local --every-fault --buckets 2 --most-wait 10`. It failed `WaitsEndWithTheFault` in both of two runs,
with 29 and 6 of about 6,000 waits over the limit, and 14.3 s at most. No answer was wrong. CI adds `--busy-machine`, which excuses nearly every second, and so had hidden it.

**A wrong guess.** The cores were crowded, and even a refusal took 0.2 s, so I blamed that. The second run, with the simulator's seeds put at the lowest priority, failed too.
Some of the waits are indeed the check's own: it seals five tablets one by one, with pauses, and one wait of 10.4 s had no call of over 1.3 s.

**How I knew.** Single requests also took 12 s, both checkpoints and staged parts, and ended together when the shard changed hands. The store's log showed no upload number drawn for their passes, while
a table of the same shard with files in another bucket was merged. A delete on that node made no progress for just as long.

**Cause.** A delete's round gives way while more checkpoints are queued than the node has workers, for up to 15 s. But it kept its worker meanwhile. The check gives each node one,
so two queued passes made a burst that could not pass. By default a node has 21 or more, and it takes as many rounds at once. Fewer leave a burst fewer workers.

**Fix.** "Let a delete that gives way to a burst lend it its worker" counts such a round like one that waits for decoding memory: against nobody.

| option, neither built | why not |
| --- | --- |
| give way only while a checkpoint's pass is under way | Another bucket's passes would keep the round waiting, and its own bucket's behind it |
| never give way | Simplest, and [no gain was measured](../../decisions/table/cuts-and-sifting.md). But a burst that fills the link has still not been run |

**Test.** `RemovalQueueTest.aDeleteThatGivesWayToABurstDoesNotKeepTheWorkerThatItNeeds` comes with that commit, and fails without it. A first form with two queued tables passed, presumably since their buckets differed.

## The same command with the fix

| with no fault on | before, two runs | after, one run |
| --- | --- | --- |
| checkpoints and parts of a single request that waited over 8 s | 24 of 798; 10 of 1,019 | 0 of 1,111 |
| the longest of those, s | 12.5; 12.1 | 4.7 |
| all waits over the limit of 10 s | 29; 6 | 4 |

**So it still fails,** at up to 12.1 s. The three that it printed were checkpoints that the check makes call by call. In the one that I followed, no call took 2 s, and every watch that reached its owner said "done".
The whole of `scripts/test` shared the cores. The limit was left alone, and the command has yet to be run on a quiet machine.
