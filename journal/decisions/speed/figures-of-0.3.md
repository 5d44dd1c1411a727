# What the finished code measures against each aim

Most rows of the performance page came from builds that later fixes had changed. These runs replace them. Every run is listed.
Each sitting had a fresh 32-core AMD EPYC VM that ran nothing else, default settings and fresh seeds. Times are in ms.

```sh
./tidewater bench --workload workloads/dense.json --deployed --seed $RANDOM --check 0/8
```

## `dense`, alternately with release 0.2

The release is 7fb5a260, and the new code 4c90aef0. Each used its own bench. All six passed, and the harness limited none.

| build | seed | checkpoint p50, p99 | hot table | append p50, p99 | cores before the burst | steady dollars an hour | largest node, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.2 | 14167 | 1,359; 2,069 | 2,071 | 152; 371 | 3.55 | 6.99 | 5,956 |
| new | 20326 | 1,138; 1,516 | 1,551 | 201; 332 | 2.79 | 6.71 | 6,275 |
| 0.2 | 17049 | 1,217; 1,816 | 1,993 | 149; 336 | 3.30 | 6.94 | 5,959 |
| new | 10415 | 1,285; 1,710 | 1,673 | 200; 358 | 3.35 | 6.71 | 5,927 |
| 0.2 | 3977 | 1,304; 1,863 | 2,019 | 150; 363 | 3.38 | 7.06 | 5,963 |
| new | 31470 | 1,071; 1,448 | 1,585 | 196; 328 | 2.46 | 6.65 | 5,925 |

The burst's median is 19% shorter, and the ranges do not meet. Those of the cores and of the append p99 do.
One new run passed the append limit of 350, as did two of the release's. **The median append is 50 ms slower.**
