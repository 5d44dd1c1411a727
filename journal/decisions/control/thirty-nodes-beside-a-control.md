# Thirty nodes, beside a control

[The last run at 30 nodes](what-separate-machines-had-not-shown.md) had checkpoint p99s of 5 to 7 s, and 13 to 15 s with faults. [The one before](two-questions-for-separate-machines.md), of `4eae4b96`,
had 2.8 and 4.6 s. The hosts withheld more CPU the second time, and the earlier build was not run beside it, so a regression was not ruled out. Since then, jobs keep a spare connection,
logs write on one beat, and a node's capacity follows what its host withholds.

**On the same machines in the same hour, is today's build better or worse at 30 nodes than `4eae4b96`, and how near is it to [the targets](../../../docs/scaling.md#thirty-nodes)?**

One machine cannot carry a tenth of this load. It takes 30 nodes, with 20 stores and 20 load machines. The two builds will alternate on them, and three nodes at a tenth of the load give the comparison.

A first attempt cost about 400 core-hours, and its results were lost before they were written down. These figures are of the second, as each run ended.
`new` is `4c90aef0`, and `old` is `4eae4b96`. Run `t1` had three nodes. In runs with four bursts, a node froze in the third and three were killed in the fourth.

| run | burst at | p50 | p99 | hot table | cores withheld from nodes: mean, most | stores | load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| t1.0 new | 60 | 0.75 | 1.00 | 1.1 | 0.26, 0.6 | 1.40, 2.5 | 0.47, 0.5 |
| t1.0 new | 90 | 0.67 | 1.20 | 1.4 | 0.60, 1.7 | 0.92, 1.8 | 1.01, 1.3 |

- t1.0 new: 38800086 of 38800086 rows; appends {'count': 2040238, 'p50': 211.6, 'p99': 422.4, 'max': 885.2}; withheld 0.29, 0.6 | 0.77, 0.9 | 0.59, 0.8; 2 of 2 checks passed; {'snapshots': 12, 'snapshots_expired': 0, 'tables': 60} hot checked

| run | burst at | p50 | p99 | hot table | cores withheld from nodes: mean, most | stores | load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| r1.0 new | 60 | 1.05 | 3.70 | 5.0 | 0.53, 1.7 | 0.60, 1.8 | 0.88, 3.3 |
| r1.0 new | 90 | 1.07 | 1.76 | 2.5 | 0.45, 1.9 | 0.51, 2.2 | 0.63, 2.3 |
| r1.0 new | 120 | 1.12 | 8.74 | 9.9 | 0.55, 2.8 | 0.53, 1.9 | 0.58, 1.8 |
| r1.0 new | 150 | 1.37 | 4.35 | 6.8 | 0.37, 2.2 | 0.65, 2.3 | 0.66, 2.5 |

- r1.0 new: 660000190 of 660000190 rows; appends {'count': 40836955, 'p50': 242.6, 'p99': 1098.8, 'max': 13189.1}; withheld 0.53, 1.6 | 0.59, 1.6 | 0.75, 2.1; 20 of 20 checks passed; {'snapshots': 1621, 'snapshots_expired': 0, 'tables': 6000} 

| run | burst at | p50 | p99 | hot table | cores withheld from nodes: mean, most | stores | load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| r2.0 old | 60 | 1.10 | 3.68 | 5.4 | 0.24, 1.3 | 0.52, 1.9 | 0.67, 2.0 |
| r2.0 old | 90 | 1.09 | 2.09 | 3.2 | 0.27, 1.3 | 0.38, 1.5 | 0.52, 1.7 |
| r2.0 old | 120 | 1.14 | 3.17 | 3.7 | 0.28, 1.3 | 0.38, 1.6 | 0.81, 2.9 |
| r2.0 old | 150 | 1.41 | 3.82 | 5.0 | 0.39, 1.1 | 0.59, 2.3 | 0.53, 2.2 |

- r2.0 old: 660000190 of 660000190 rows; appends {'count': 40836955, 'p50': 188.7, 'p99': 841.2, 'max': 4341.8}; withheld 0.33, 0.8 | 0.49, 1.5 | 0.65, 2.0; 20 of 20 checks passed; {'snapshots': 1621, 'snapshots_expired': 0, 'tables': 6000} 

| run | burst at | p50 | p99 | hot table | cores withheld from nodes: mean, most | stores | load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| r3.0 new | 60 | 1.04 | 3.75 | 4.7 | 0.55, 2.4 | 0.33, 2.1 | 0.55, 2.0 |
| r3.0 new | 90 | 0.98 | 2.04 | 2.0 | 0.42, 1.8 | 0.27, 1.4 | 0.61, 2.2 |
| r3.0 new | 120 | 1.10 | 3.31 | 5.3 | 0.47, 1.7 | 0.51, 1.5 | 0.66, 2.5 |
| r3.0 new | 150 | 1.40 | 13.42 | 16.6 | 0.46, 2.2 | 0.56, 2.4 | 0.66, 1.6 |

- r3.0 new: 660000190 of 660000190 rows; appends {'count': 40836955, 'p50': 242.0, 'p99': 1371.1, 'max': 15302.7}; withheld 0.51, 1.5 | 0.38, 1.2 | 0.53, 1.4; 19 of 20 checks passed; {'snapshots': 1550, 'snapshots_expired': 0, 'tables': 5700} 

| run | burst at | p50 | p99 | hot table | cores withheld from nodes: mean, most | stores | load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| r4.0 old | 60 | 1.26 | 7.94 | 5.2 | 0.52, 2.2 | 0.38, 1.3 | 0.40, 1.4 |
| r4.0 old | 90 | 1.25 | 4.06 | 4.4 | 0.53, 2.8 | 0.45, 2.4 | 0.58, 1.7 |
| r4.0 old | 120 | 1.25 | 5.34 | 5.8 | 0.58, 2.2 | 0.51, 1.8 | 0.75, 2.6 |
| r4.0 old | 150 | 1.55 | 5.29 | 9.6 | 0.48, 2.7 | 0.60, 1.9 | 0.51, 1.7 |

- r4.0 old: 660000190 of 660000190 rows; appends {'count': 40836955, 'p50': 201.0, 'p99': 1628.2, 'max': 9322.5}; withheld 0.56, 2.0 | 0.41, 0.9 | 0.48, 1.0; 20 of 20 checks passed; {'snapshots': 1621, 'snapshots_expired': 0, 'tables': 6000} 
