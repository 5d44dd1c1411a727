Superseded by [asking the node why it is slow](why-a-node-is-slow.md).

# Telling a full node from a broken one

## The one cause

Why does a nearly full cluster stay behind after its trouble has ended? The placer was made to print every node's figures at each verdict, in three simulated troubles.
Each node that it emptied was sound. It answered in 64 to 921 ms, while some neighbours answered at once, and it stored about as many rows as they did, or more.
Emptying it took a working node from a cluster that was 80 to 86% busy, for 38 s or longer. That made the next node late.

Waits cannot tell the two apart, since near its capacity a node is either prompt or very late. Rows can: **a full node stores its usual rows, and a broken one does not.**

## The rule

`Arrears` follows each shard's rows a second, which 0.3.0 reports too. While over a twentieth of the other nodes have lacked room in the last 10 s, a late node keeps its shards
until its rows are 2.4 s behind their usual rate. Late nodes that keep pace count as lacking room, and so does a node that has just been given a shard. A lone late node among prompt ones is emptied as before.

It replaces the amnesty that lasted twice as long as a shared trouble, up to a minute. A fixed 7.2 s is left of that, in which the figures still show the trouble.
Two tests bound it: one wants a stuck node spared 8 s after the others recover, and one wants it relieved within 10 s.

## In the simulator

Seed 1, one run each. A cell gives seconds until back to normal; takeovers. The control never empties a node, and has the prepared hand-overs too. *Never* is not in 100 s.

| trouble | before | [prepared hand-overs](../../bugs/control/k132-handed-to-an-unready-node.md) alone | control | as kept |
| --- | --- | --- | --- | --- |
| all four nodes restart | 97; 29 | 66; 25 | 14; 16 | 14; 16 |
| two of six restart | never; 34 | never; 29 | 32; 16 | 40; 16 |
| all six crawl | never; 6 | not run | 55; 0 | 53; 0 |
| twelve uneven nodes, load doubled | 16; 24 | not run | not run | 4; 0 |

**A first version failed.** It left every outlier out when it counted the nodes without room. Three of six were late together while their jobs connected, and two were emptied.
The second and third rows then took 73 and 65 s.

**So did a second, on one seed in five.** It took outliers for broken once they had been late for 10 s, and emptied two just as two others died. That cluster never recovered.
The table is of that version. Without the clause, and with fresh takers counted, the second row took 55, 38, 54 and 62 s on seeds 1, 3, 6 and 7, and nobody was emptied.

## On real nodes

Six small nodes on three cores, with a sixteenth of the tables read back, all correct. Waits are p99s in seconds. No `kill-third` run emptied a node, so each did what the control would.
**The cascade did not show at this size, before or after,** nor in `all-crawl` of eight nodes before the change, which served 38% and was back in 10 s.

| scenario | build | appends in the trouble | burst | back in |
| --- | --- | --- | --- | --- |
| `node-crawls` | after | 3.3 for its tables, all served | 6.9 | 0 |
| `kill-third --rate 1.4` | before | 1.8; 1.7; 4.0 | 8.3; 6.1; 11.7 | 0; 0; 0 |
| | after | 4.5; 3.7; 4.1; 3.2 | 11.5; 16.9; 11.7; 10.5 | 11; 3; 0; 0 |

**In the first two pairs the new build was worse,** though no live node's shard moved in those seconds. The last three runs, on a more crowded machine, were alike. So a regression is neither shown nor ruled out.
All real runs were of the second version.

## What was not deleted

The design notes would also delete `affordable`, `isSurging`, `mayBeNext` and the veto for a node past half its capacity. `PlacementTest` requires the first two, in clusters whose other nodes are prompt,
where the new rule says nothing. Narrowing the veto [failed again](../../bugs/control/k184-a-slow-node-in-a-busy-cluster.md). Deleting `mayBeNext` was not tried, nor were fewer dials.

**Cost.** In a cluster without room, a node that stores a third of its rows is relieved after about 8 s, by arithmetic, and not 5. One that is slow but keeps pace stays, and lengthens bursts.
A placer of 0.3.0 follows its own rule until it is upgraded.
