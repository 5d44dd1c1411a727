Superseded by [asking the node why it is slow](why-a-node-is-slow.md).

# A cluster without room emptied one node after another

## The problem

The load on [30 real machines](two-questions-for-separate-machines.md) was doubled for a minute. The placer set aside a node 14 times in two minutes, and appends' p99 went from under 3 s to 45 s.

- In 13 of the 14 verdicts the median node was no longer prompt itself. Its upper quartile was 23 to 244 ms.
- In 11 the node had been given shards by an earlier verdict.
- None was far gone. The worst answered in 994 ms, and none took over 1.2 s in most of its buckets.

## The cause

Near its capacity, a little more work makes a node many times slower. So some node is always four times as slow as the median one, and emptying it makes the next.
Nothing measured whether the others had room, and [each guard](judging-by-waits.md) missed.

| guard | why it missed |
| --- | --- |
| A node past half its capacity is spared, and the takers' capacities must suffice | Capacity is a rating of 60 MB/s a core. Real nodes were late under half of it, and simulated ones are full at 3% |
| Nothing moves while most are behind | That takes 400 ms at the median node, by when the harm is done |
| A node with twice its usual load, or short of memory, is spared | A doubling never quite measures as twice, and the shortage comes and goes |
| A third at most, and eight moves at once | A nearly full cluster cannot spare a third, and the verdicts came one by one |

## The rule

A node has room if it is not aside, is not full, and its upper quartile of answers is within 20 ms. The third that may be aside now counts every node without room.
Beyond it, a cluster empties an outlier only if none is aside yet, or if the outlier hardly serves: its lower quartile is over 1.2 s.
So the slowness that a move causes stops the next move. The rule keeps no state, and a slow node that is the only outlier, with none aside, is judged as before.

It replaces no older guard. Each of those has a test in which the other nodes are prompt, or in which the one outlier must stay.

## The options

`CascadeTest` doubles the load of 12 nodes for a minute, with a burst. Each cell is one run of seed 1: verdicts; takeovers; append p99 in s; seconds until back to normal.
The code of all is in "Try six rules against a cascade of emptied nodes".

| rule | nodes of 0.35 to 0.65 cores | 0.3 to 0.5, as in the test | 0.25 to 0.4, overloaded |
| --- | --- | --- | --- |
| as before | 5; 48; 10.4; 10 | 6; 50; 10.4; 22 | 8; 53; 22.3; 66 |
| control: never empty a node | 0; 0; 3.1; 0 | 0; 0; 5.7; 5 | 0; 0; 8.4; 22 |
| the amnesty begins when most lack room, and ends by the upper quartile | 0; 0; 3.1; 0 | 0; 0; 5.7; 5 | not run |
| room is needed for the first node too | 1; 18; 3.0; 0 | 0; 0; 5.7; 5 | 1; 16; 8.4; 29 |
| **as kept** | 1; 22; 3.2; 0 | 2; 17; 7.9; 8 | 2; 18; 10.7; 32 |
| as kept, but half may lack room | 4; 33; 4.0; 6 | 2; 17; 7.9; 8 | not run |
| as kept, and shards go first to nodes that are taking no other | 1; 22; 3.2; 0 | 2; 22; 7.9; 8 | 2; 18; 10.7; 32 |

Two rules beat the one that was kept. But the wider amnesty would spare a broken node for as long as the cluster is busy. And a real crawling node has measured only 110 ms,
so if the first needed room too, a busy cluster might never relieve it. Both objections are reasoned, not measured. The price is one sound node aside at a time.

| 0.3 to 0.5 cores | verdicts | takeovers | append p99, s | back in, s | claims lost |
| --- | --- | --- | --- | --- | --- |
| 12 nodes, before, seeds 1 to 3 | 5 to 7 | 46 to 52 | 9.5 to 12.8 | 9 to 22 | 0 to 3 |
| control, seeds 1 to 3 | 0 | 0 | 5.7 to 5.9 | 4 to 5 | 0 |
| as kept, seeds 1 to 7 | 1 to 2 | 8 to 24 | 5.9 to 8.4, and once 12.4 | 5 to 8 | 0 |
| 24 nodes, before | 16 | 119 | 15.6 | 32 | 8 |
| control | 0 | 0 | 6.8 | 6 | 0 |
| as kept | 6 | 48 | 8.8 | 11 | 0 |

The burst took 14 to 22 s in these runs, whatever the rule. I did not trace the six verdicts on 24 nodes. A third is eight there, so several can go before room runs out.

## Nodes that are truly slow

Seconds until other nodes had logged rows in all its shards.

| fault | before | as kept |
| --- | --- | --- |
| Six nodes at the normal load: one crawls from just before the burst | 4.7 | 4.7 |
| The same: two crawl at once | 5.3 and 6.1 | 5.3 and 6.1 |
| Twelve of 0.35 to 0.65 cores, 5 s into the doubling: a crawl; a lossy link | 4.6; 4.7 | 4.6; 4.7 |
| The same, 30 s into it | never; 32 | 8.1; 7.5 |
| The same, on another node | it had been emptied already | 20.3; 7.6 |

**So a cluster that is short of room and has a node aside misses the aim of 5 s.** For its first seconds a broken node there looks like a full one. I did not trace the 20.3 s.
My guess is the excuse for a node that is short of memory.

## Still open

- On real nodes, [six were still set aside](what-separate-machines-had-not-shown.md#thirty-nodes). By the first run's figures, the 13 later verdicts all came without room, and would each have needed the others to be back first.
- A node that has just come back is the emptiest, and can be given all of the next one's shards. One real node replayed five at once, in 7 to 21 s. The last option above is for that,
  and showed no gain in five runs. The simulator charges a replay only for its requests and bytes, so try it on real nodes.
- Levelling still goes by the rating, so a node that is merely full is not relieved of one shard. A measured capacity would mend that, and might replace several guards.
- The simulator does not show the 13 lost claims of [`all-crawl` on 24 nodes](many-small-nodes-in-trouble.md). Stragglers there may wait over 1.2 s, which this rule does not excuse.
