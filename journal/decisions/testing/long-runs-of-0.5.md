# The long runs on 0.5

*What did the mutations, the old bugs' scripts and new seeds show before the last fixes, and can their verdicts be trusted?*

An independent model-run test made these runs in an hour, on four crowded cores. They found no fault in the product. They found several in the way that it was checked.

## Mutations

All 96 were noticed, and so are fourteen new ones for the rules of 0.5. Three were run again later, since their files had changed.

| what was wrong with the check | what was done |
| --- | --- |
| It never ran a test without its patch, so a test that failed anyway passed for one that noticed | The named tests now run once unpatched, except the thousand seeds. None failed |
| It started Maven for each patch, one at a time | Maven runs once. Each patch's files are compiled alone, and a patch runs on each core. 93 patches took 19 core-minutes. The old check was not timed beside it |
| Only seed 214 noticed `R13-keep-the-timeline`, after ten core-minutes | A scenario notices it in seconds |

| new rule | mutations | scenarios added |
| --- | --- | --- |
| proof by a shared read | 4 | 3: a read beside a write that is under way, a write from before the request, and a history that was given up |
| versions on demand | 6 | 3: a checkpoint's own merge, a table of several tablets, and one with a primary key |
| jobs with several outputs | 4 | 2: a copy that is fenced after it has reserved, and a second commit in one opening |

Keys had eleven mutations already, and the flat log four. A scenario was added where none of that rule's own scenarios fitted. Whether some other test or a seed would have noticed was not tried.

Two first guesses at a test were wrong. A checkpoint still ends if its own merge gets no version at once, so only a limit on the simulated time shows that mutation.
And a repair that is shown the log's true end takes the sleeper's next position, so that a read without the other checks did no harm. The scenario now shows it only the first lost position.

## The scripts of the old bugs

**Some passed without trying their bug.** They were written for a cluster that starts with 12 shards, and 0.5 starts with three. So K1 to K5 looked for a table's log in the wrong shard, or in none.
It showed because K4's script, which had not passed on 0.3 or 0.4, now did, and its output said that no log had lost anything. They were run again with `TIDEWATER_SHARDS=12`, as were the others that name a shard's folder. The scripts from about N110 on ran only with it.
So a script that newly passes needs reading as much as one that newly fails.

Nodes ran without the optimizing compiler, to save processor time. Each script ran without its control.

These scripts needed a change, and then passed:

| script | why |
| --- | --- |
| N45, N57 | the 12 shards |
| N52 | It waited for two nodes to have equal shares of three shards |
| N48, and N2 on a copy | They start a node with a new endpoint, which [now needs `bucket-moved`](../repair/a-new-endpoint-needs-proof.md). N2's last check now also expects the row that it has itself appended to the copy |
| N60 | `Transport`, which the manual of 0.4 did not offer, has moved to another package |
| N66, N69, N70 | The Java client now refuses a JVM that has the faulty optimization on |

Of 182 scripts, 173 then passed. These are the others:

| script | what it showed | verdict |
| --- | --- | --- |
| N32 | PyIceberg's `!=` on an added column gives the older rows | [Intended](../readers/added-columns-rewrite-nothing.md), and in the changelog and the page about readers. It passed on 0.4 |
| N65 | Polars fails on two filters on structs | a fault of Polars, on the page about readers |
| N154 | On MinIO, a half-sent write holds a shard for 32 s | a known issue |
| N6, K3, K4, K7, N147 | Each ends at the refusal that its fix gives | no longer fit, [as on 0.4](long-runs-of-0.4.md) |
| N142 | not run | It needs a build of 0.2 |

All 29 scripts of G1 to G32 passed. G10 had the command line of 0.3, since that of 0.4 is its control. G5 and G14 have no script that the runner starts.

## New seeds

None of 2,700 failed: 500 from 71000001 and 1,500 from 72000001 on the code at the start of the hour, and 700 from 73000001 near its end.
The long runs of 0.4 found one failure in 1,700 to 25,000 seeds, so a sample of this size can well miss one.

A seed takes about 1.3 core-seconds, so 20,000 take over seven core-hours. A profile found nothing to cut: a third is the nodes' own ticks, and no method has 5%.
A seed that stalls restarts its nodes and audits its rows, which `StalledRunTest` holds.

## The soak

Only its first 330 s were run, to see that it still works. It passed through two faults, with 2,639,995 rows and none lost, doubled or wrong. That says nothing about leaks.
Its cores were shared, so its waits say nothing either.

## Again, at the end

**No row was lost, doubled or changed. Three of 20,000 new seeds failed, for two faults, which are both known issues.** The machine was crowded throughout.

| run | build | result |
| --- | --- | --- |
| 10,000 seeds: 2,500 from each of 81000001 to 84000001 | f47b580b5 | 83002091 failed |
| 5,000 from 85000001 | 01f6ecb70 | 85000702 failed |
| 5,000 from 86000001 | 20fcae394, with the fix that was withdrawn | 86003761 failed |
| 110 mutations | 01f6ecb70 | all noticed |
| G1 to G32 | 01f6ecb70 | 29 of 29 right |
| N1 to N199, K1 to K36 | 01f6ecb70 | 173 of 182 right, and the same nine as above |
| the soak | f47b580b5 | passed: 29 million rows through 20 faults |

In the soak's last three quarters, the node that stayed up held 1,423, 1,421 and 1,425 MB, and a live heap of 161, 170 and 168. The bucket's objects levelled off at 191,000.
Since f47b580b5, nodes have changed only in that `status` gives the level. The release has the product code of 01f6ecb70.

### A lost upload had no timer

In seed 83002091 a merge stood still for five minutes after all faults had ended. One upload had vanished, and was never sent again. A print in each of that request's steps showed that no timer had fired at all.

A request armed only its hedge, and the hedge armed the timeout. The hedge's delay is learnt from earlier answers, and the seed had suspended every machine for two and a half hours, which answers under way then seemed to have taken.
0.4 has the same lines. On a real node, a freeze of a minute could so make a lost request wait for minutes.

| option | verdict |
| --- | --- |
| Learn nothing from answers that took over 30 s | A shorter freeze would still put the timeout off |
| Cap the learnt delay | A second limit, which must be kept in step with the timeout |
| Arm whichever comes first | Built in 20fcae394, and withdrawn |

After 64 answers of 4.5 s, a lost upload took 18 s, and with that change under 6. The seed passed, as did the store's tests and the simulator's trouble tests.
But in `BucketDownTest` one node then gave way over a bucket that answers everyone by chance, where none may. There was no time to learn whether the earlier timeouts or mere chance did that, and a fault test is not to be changed to fit. So the fault stays.
My first two guesses were wrong: the new rule for narrow links, and the estimate of the link's speed.

### A dropped output is reported as corrupt

In the other two seeds a job's output was dropped while its commit was under way. With a `retention` of a third of a second or less, the table's files were deleted before the commit read one, and it failed with `corrupt`.
No kept row was touched, and the default `retention` is an hour. The commit should ask whether its table still exists before it calls a missing file damage. It was found too late to change, so it is a known issue. Both seeds end at that reply, so their rows were not audited.

### What a whole test run found

A run of every suite found three faults in tests, and a hang.

| what failed | why | what was done |
| --- | --- | --- |
| The thousand seeds never filled a link | Random runs do not meter links, so my first cure, a fault that narrows one, did nothing | A slow bucket now makes one node take its link for full. 5,342 log objects were written so |
| Two tests asked for a table's shards | They asked once, while a shard was between owners, and `status` rightly said so | They wait until the table is healthy |
| A node refused the copied fixture of format 5 | It knows its first endpoint | The test says that it has moved |
| The history check on Azure's emulator passed, and never exited | Two reader processes hung as they ended. We think that they waited for the emulator, which was gone | The check kills them first |

### The history check's limit on waits

In the last whole run, of f6fd1872c, `history-run-1` failed: one checkpoint of 2,451 calls took 11.2 s with no fault on, against a limit of 10. Every check of rows passed. The same product had passed it an hour before, but for `status` giving the level. The host withheld 13% of the cores.

The record points at the checker. It seals that table's five tablets one after another, at nodes drawn at random, and then watches each. In those seconds a `moved` reply took 0.40 s at the median, while a whole pass took 0.08 s on the nodes.
Just before, a refused connection, in which no node has a part, took 0.20 s. So the checker's one Python process is probably still too slow for its own threads, even without its recorder's lock. That is not proved.
We neither changed the test nor ran it again. Spreading its clients over several processes would keep the limit and remove the doubt.

## What is left

- No mutation breaks rule K7, or the version that `table locations` makes with no node, which only acceptance tests cover.
- Nothing compiles the patches but the whole check. `scripts/test` only sees that they apply.
- The column that says whether seeds 1 to 1,000 notice a patch is of older code, except for rule R13.
