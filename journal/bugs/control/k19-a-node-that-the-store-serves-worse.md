# K19, and parts of K18 and K21: a node that the store served worse than its peers kept its shards

**Found by** reasoning (K19) and the bench (K18, K21), and reproduced by an independent model-run test of the limits.

**How it showed.** Behind a proxy that refused bodies over 1 MiB, an append of 2 MiB was never acknowledged. With each store request delayed by 2 s, one-row appends took 6 to 9 s
for as long as the delay lasted. In both, an idle peer could have served them. A node on a narrow link lost its shards, and got new ones every 20 s to 5 minutes.

**Cause.** A node gave way only when a bucket was silent, and any success ended a silence. The other way out needed most of its logs to be slow at once, which one busy table
never causes. Nothing but real shards could show that a node had mended.

**Fix.** `Refusals` notices one request that keeps failing among others that succeed. `Handicaps` takes that, or a slow log write, as a doubt, and runs a like request here and at a peer. Three
trials in a row over 6 s make the node give way, and three lift that. A node that has halved its capacity gets no shard until 8 MiB go up as well as at a peer.
If it relapses all the same, the wait is 5 minutes and doubles to 80, unless most others stay full.

| rejected | why |
| --- | --- |
| Hand the troubled shard to a peer, and see | A table that is broken for all would travel round the cluster |
| Send the refused write itself again until it passes | It is the truest trial, but would put old log objects into the store hours later, perhaps after a restore |
| Give way because a large trial is slow | A busy link is slow too. The node would give up everything, pass the trial, and start again |

**What failed.** Trials were first deleted only after they had succeeded. Three scenarios then ended with one in the bucket, which had timed out and landed later.

**Tests.** `HandicapTest`. Three of its cases were expected failures, and are unchanged. Others cover a refused folder, large bodies, refused reads, the return, and trouble that all nodes share.

**One shard's log.** No trial was written into a log's folder, since replays list it. They list only after a position, so position 0 is free, and a log's write is now tried
there. The test is `aNodeThatIsRefusedOneShardsLogGivesThatShardUp`, a former expected failure. A node that dies during a trial can leave that one object until the next trial, so `verify` passes over it.

**What remains.** A fault that no trial repeats is still tried with real shards, though seldom (`KnownHandicapsTest`). Trials other than the plain probe wait until no node of an earlier release is about.

**Cost.** A node that is out uploads one trial every 10 s, as does one peer, and so does a node with a table that is broken for all. A trial whose nodes both die before deleting it can stay as an orphan.
A node that stalls for 6 s twice in five minutes stands idle for five.
