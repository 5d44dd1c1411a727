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

| run | burst at | p50 | p99 | hot table | cores withheld from nodes: mean, most | stores | load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| r5.0 new | 60 | 0.84 | 1.87 | 1.4 | 0.82, 1.6 | 0.30, 0.6 | 0.47, 0.9 |
| r5.0 new | 90 | 0.81 | 1.14 | 1.6 | 0.31, 0.6 | 0.99, 1.4 | 0.08, 0.1 |
| r5.1 old | 60 | 0.97 | 1.45 | 1.6 | 0.57, 1.3 | 0.03, 0.0 | 0.81, 1.2 |
| r5.1 old | 90 | 0.99 | 1.37 | 1.5 | 0.78, 1.6 | 0.24, 0.4 | 0.40, 0.6 |
| r5.2 new | 60 | 0.73 | 1.01 | 1.0 | 0.33, 0.9 | 0.01, 0.0 | 1.26, 2.0 |
| r5.2 new | 90 | 0.63 | 1.02 | 1.1 | 0.09, 0.1 | 0.06, 0.1 | 0.98, 2.0 |
| r5.3 old | 60 | 0.85 | 1.63 | 1.5 | 0.44, 1.2 | 0.76, 1.4 | 0.23, 0.4 |
| r5.3 old | 90 | 0.79 | 1.32 | 1.7 | 0.07, 0.2 | 0.73, 1.0 | 0.10, 0.1 |
| r5.4 new | 60 | 0.65 | 1.17 | 1.3 | 0.22, 0.6 | 0.13, 0.2 | 0.54, 1.0 |
| r5.4 new | 90 | 0.63 | 0.95 | 1.0 | 0.22, 0.4 | 0.63, 1.2 | 0.14, 0.2 |
| r5.5 old | 60 | 0.87 | 1.27 | 1.1 | 0.14, 0.4 | 0.01, 0.0 | 0.36, 0.7 |
| r5.5 old | 90 | 0.94 | 1.31 | 1.9 | 0.32, 0.4 | 0.47, 0.9 | 0.39, 0.4 |
| r5.6 new | 60 | 0.84 | 1.21 | 1.0 | 0.47, 0.7 | 0.02, 0.0 | 0.53, 0.9 |
| r5.6 new | 90 | 0.76 | 1.19 | 1.6 | 0.28, 0.5 | 0.03, 0.0 | 0.30, 0.5 |
| r5.7 old | 60 | 1.07 | 1.37 | 1.5 | 0.71, 0.8 | 0.41, 0.7 | 0.10, 0.1 |
| r5.7 old | 90 | 0.96 | 2.11 | 1.5 | 1.12, 2.4 | 0.70, 1.2 | 1.41, 1.8 |
| r5.8 new | 60 | 0.72 | 0.93 | 1.1 | 0.13, 0.3 | 0.01, 0.0 | 1.57, 2.5 |
| r5.8 new | 90 | 0.81 | 1.34 | 1.5 | 0.39, 0.8 | 0.05, 0.1 | 0.29, 0.3 |
| r5.9 old | 60 | 0.86 | 1.24 | 1.4 | 0.32, 0.7 | 0.41, 0.7 | 0.04, 0.0 |
| r5.9 old | 90 | 0.91 | 1.60 | 1.5 | 0.16, 0.2 | 0.14, 0.2 | 0.12, 0.1 |

- r5.0 new: 38800086 of 38800086 rows; appends {'count': 2040238, 'p50': 223.2, 'p99': 434.7, 'max': 740.9}; withheld 0.52, 1.0 | 0.43, 0.7 | 0.55, 1.0; 2 of 2 checks passed; {'snapshots': 12, 'snapshots_expired': 0, 'tables': 60} hot checked
- r5.1 old: 38800086 of 38800086 rows; appends {'count': 2040238, 'p50': 188.3, 'p99': 658.4, 'max': 1455.1}; withheld 0.84, 2.2 | 0.24, 0.3 | 0.54, 0.6; 2 of 2 checks passed; {'snapshots': 12, 'snapshots_expired': 0, 'tables': 60} hot checked
- r5.2 new: 38800086 of 38800086 rows; appends {'count': 2040238, 'p50': 216.8, 'p99': 396.0, 'max': 846.8}; withheld 0.26, 0.7 | 0.04, 0.0 | 0.99, 1.8; 2 of 2 checks passed; {'snapshots': 12, 'snapshots_expired': 0, 'tables': 60} hot checked
- r5.3 old: 38800086 of 38800086 rows; appends {'count': 2040238, 'p50': 167.6, 'p99': 392.7, 'max': 952.3}; withheld 0.16, 0.2 | 0.62, 0.6 | 0.60, 1.0; 2 of 2 checks passed; {'snapshots': 12, 'snapshots_expired': 0, 'tables': 60} hot checked
- r5.4 new: 38800086 of 38800086 rows; appends {'count': 2040238, 'p50': 215.4, 'p99': 406.5, 'max': 652.3}; withheld 0.14, 0.2 | 0.23, 0.3 | 0.59, 0.9; 2 of 2 checks passed; {'snapshots': 12, 'snapshots_expired': 0, 'tables': 60} hot checked
- r5.5 old: 38800086 of 38800086 rows; appends {'count': 2040238, 'p50': 164.6, 'p99': 385.8, 'max': 883.2}; withheld 0.41, 0.6 | 0.22, 0.4 | 0.31, 0.4; 2 of 2 checks passed; {'snapshots': 12, 'snapshots_expired': 0, 'tables': 60} hot checked
- r5.6 new: 38800086 of 38800086 rows; appends {'count': 2040238, 'p50': 216.2, 'p99': 388.1, 'max': 649.7}; withheld 0.31, 0.4 | 0.10, 0.2 | 0.52, 0.8; 2 of 2 checks passed; {'snapshots': 12, 'snapshots_expired': 0, 'tables': 60} hot checked
- r5.7 old: 38800086 of 38800086 rows; appends {'count': 2040238, 'p50': 179.6, 'p99': 497.9, 'max': 1191.9}; withheld 0.91, 1.3 | 0.47, 0.8 | 0.53, 0.7; 2 of 2 checks passed; {'snapshots': 12, 'snapshots_expired': 0, 'tables': 60} hot checked
- r5.8 new: 38800086 of 38800086 rows; appends {'count': 2040238, 'p50': 219.4, 'p99': 447.2, 'max': 1044.5}; withheld 0.15, 0.3 | 0.06, 0.1 | 0.66, 1.1; 2 of 2 checks passed; {'snapshots': 12, 'snapshots_expired': 0, 'tables': 60} hot checked
- r5.9 old: 38800086 of 38800086 rows; appends {'count': 2040238, 'p50': 165.1, 'p99': 409.9, 'max': 1054.7}; withheld 0.21, 0.4 | 0.39, 0.6 | 0.20, 0.3; 2 of 2 checks passed; {'snapshots': 12, 'snapshots_expired': 0, 'tables': 60} hot checked

| run | burst at | p50 | p99 | hot table | cores withheld from nodes: mean, most | stores | load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| r6.0 new | 165 | 1.60 | 15.70 | 12.4 | 0.46, 1.8 | 0.70, 2.6 | 0.69, 2.8 |

- r6.0 new: 720000374 of 720000374 rows; appends {'count': 45344682, 'p50': 249.0, 'p99': 3455.0, 'max': 16457.7}; withheld 0.56, 1.9 | 0.62, 2.2 | 0.68, 1.3; 20 of 20 checks passed; {'snapshots': 416, 'snapshots_expired': 0, 'tables': 6000} 

| run | burst at | p50 | p99 | hot table | cores withheld from nodes: mean, most | stores | load |
| --- | --- | --- | --- | --- | --- | --- | --- |

- r7.0 new: 800000197 of 800000197 rows; appends {'count': 33326048, 'p50': 262.0, 'p99': 2760.7, 'max': 29622.3}; withheld 0.48, 2.0 | 0.69, 1.7 | 0.83, 2.9; 20 of 20 checks passed; {'snapshots': 0, 'snapshots_expired': 0, 'tables': 6000} 
