# Thirty nodes, beside a control

[The last run at 30 nodes](what-separate-machines-had-not-shown.md) had checkpoint p99s of 5 to 7 s, and 13 to 15 s with faults. [The one before](two-questions-for-separate-machines.md), of `4eae4b96`,
had 2.8 and 4.6 s. The hosts withheld more CPU the second time, and the earlier build was not run beside it, so a regression was not ruled out. Since then, jobs keep a spare connection,
logs write on one beat, and a node's capacity follows what its host withholds.

**On the same machines in the same hour, is today's build better or worse at 30 nodes than `4eae4b96`, and how near is it to [the targets](../../../docs/scaling.md#thirty-nodes)?**

One machine cannot carry a tenth of this load. It takes 30 nodes, with 20 stores and 20 load machines. The two builds will alternate on them, and three nodes at a tenth of the load give the comparison.
