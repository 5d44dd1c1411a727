# Two questions that only separate machines can answer

On one machine, every link is loopback, and the nodes, the store and the load are slow or quick together. That leaves two questions.

1. **Do the copying pass and relayed appends still win over real links?** The first sends more bytes to save cores, and the second sends
   two thirds of all rows over one more link. Loopback charges little for either. Three nodes, two stores and two load machines can answer it.
2. **Is the tail at 30 nodes that of three?** [It was not](thirty-nodes-under-load.md), and the blame fell on single bad links and starved
   machines. Logs can now leave a slow bucket, and a placer empties a slow node. One machine cannot carry a tenth of this load, so it
   needs 30 nodes with their stores and load, and three nodes at a tenth of the load on the same machines for comparison.

Neither has been run yet.
