# Thirty nodes, on the release's code

## The question

[The last runs](thirty-nodes-after-the-cheaper-paths.md) left four gaps: no node had its start-up cache, the hot table was never read, the kill took one node with shards and not three, and the roll ran at half the load.
Since then, a node compresses its log while its link is full, a narrow store gets [no second copies](../store/a-narrow-store.md), and a restarted node reports ready on its own share. One machine cannot fill thirty links, so none of that has met this load.

**At the full load, what are the waits of a calm burst, a freeze, a kill of three, a roll and a narrow store, beside three nodes at a tenth of the load? Are the hot table's rows right through those faults?**

The smallest cluster that carries the load is still 30 nodes, 20 stores and 20 load machines. Twenty nodes are worth a run only if thirty come near the aim. The three-node runs need a third of the machines.

## The answer

**Every row was right, the hot table's too. The waits fell by a third, and still miss every aim.** A kill of three now takes 4.4 s, where a kill of one took 6.5. A narrow store is as bad as before.

The build was cd2267f9a, and every node had its start-up cache. Nodes ran on four cores of a six-core machine, whose other cores carried the tunnel. The three runs took 162 core-hours.
Waits are in seconds. Withheld cores are those of the mean node and of the worst.

| run | burst | p50 | p99 | the median node's p99 | hot table | withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | first | 1.28 | 3.16 | 2.81 | 2.4 | 0.14, 2.0 |
| 1 | second | 1.34 | 3.03 | 1.74 | 3.2 | 0.12, 1.5 |
| 1 | the hot table's owner frozen | 1.29 | 3.93 | 1.97 | 4.7 | 0.13, 1.6 |
| 1 | it and two more killed, with twelve shards | 1.60 | 4.37 | 2.54 | 4.8 | 0.12, 1.1 |
| 2 | four during a rolling restart | 1.41 to 1.50 | 3.25; 2.95; 4.81; 4.60 | 1.9 to 2.5 | 3.6 to 7.2 | 0.11, 1.0 |
| 2 | a slow node and a narrow store | 1.67 | 23.70 | 21.55 | 3.5 | 0.17, 1.8 |
| 3 | three clusters of three nodes, each at a tenth of the load, twice | 0.92 to 1.20 | 1.17, 1.39; 1.26, 1.53; 1.34, 1.62 | 1.1 to 1.5 | 1.3 to 1.7 | 0.10, 0.4 |

| run | append p50; p99 | the median second's p99 | longest gap | nodes drained at once | a node's cores between bursts, and in one |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.25; 1.0 | 0.45 | 4.2 | 1 | 1.33; 2.68 |
| 2 | 0.25; 1.1 | 0.48 | 14.3 | up to 4 | 1.31; 2.74 |
| 3 | 0.22; 0.45 to 0.56 | | 0.7 to 1.0 | | 1.03 to 1.27; 2.2 to 2.8 |

Runs 1 and 2 each read back 6,000 tables. Run 1 also read the hot table, of 82 million rows, and its four receipts, through the freeze and the kill of its owner.
Twenty nodes were not tried, since thirty miss the aim. The second run began before the cluster called itself settled, after a wait of 60 s.

## What the runs show

- **The links are still full.** Of the 27 nodes that were not killed, 26 found theirs full for between a sixth and nine tenths of their log writes, and compressed them. That is the likeliest cause of the gain, but the machines were others and the caches were new, so we cannot give it a share.
- **One node makes the tail.** In each calm or rolling burst but a run's first, one node had over two thirds of the slowest 2%. Its machine used 4.5 to 4.8 cores while a node's process used under 3. The placer sees rows and appends, and a node that is late for its link is drained only when it stands far out.
- **Thirty nodes take 2.3 times as long as three,** against an aim of 1.5. The median checkpoint takes only 1.3 times as long. The rest is probably the slowest of thirty machines in place of the slowest of three, and fuller links, since more appends are relayed among thirty.
- **A roll costs little outside bursts.** Each of the two nodes took 8 to 10 s to stop and 46 to 51 s to be ready, of which 16 s were its warm-up. The worst second's append p99 was 2.1 s outside a burst, while a slow node handed a shard to the restarted one, and 2.9 s in a burst. A calm burst's is 1.6 s.
- **The narrow store beat our estimate of 7 to 13 s.** It had 86 Mbit/s from second 156. Some appends waited until second 168, which we take to be how long its logs needed to leave it. The burst at second 180 then took 24 s, and its slowest checkpoint 51 s.
  Withholding second copies had halved that wait on one machine. Here it shows no gain against the last run's 22 s, which had half the load and half the link. We did not count the bytes on that link, so we do not know what filled it.

## What design would pass

| wall | what would pass it |
| --- | --- |
| A link of about 1.5 Gbit/s | Ordinary cloud machines have several times that. At half the load, on the earlier build, the same machines met the aim. We have had no such machines, so that is an inference |
| The slowest node | Placement by bytes on the link, or passes on a standby, so that a late node's tables have a second way to the store |
| A narrow store | [One address for all stores](../store/a-narrow-store.md), so that new files can go elsewhere without losing their readers |

The rig is in the commit "Keep the rig of the release's thirty-node runs".
