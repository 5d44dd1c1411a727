# Thirty nodes, on the release's code

## The question

[The last runs](thirty-nodes-after-the-cheaper-paths.md) left four gaps: no node had its start-up cache, the hot table was never read, the kill took one node with shards and not three, and the roll ran at half the load.
Since then, a node compresses its log while its link is full, a narrow store gets [no second copies](../store/a-narrow-store.md), and a restarted node reports ready on its own share. One machine cannot fill thirty links, so none of that has met this load.

**At the full load, what are the waits of a calm burst, a freeze, a kill of three, a roll and a narrow store, beside three nodes at a tenth of the load? Are the hot table's rows right through those faults?**

The smallest cluster that carries the load is still 30 nodes, 20 stores and 20 load machines. Twenty nodes are worth a run only if thirty come near the aim. The three-node runs need a third of the machines.
