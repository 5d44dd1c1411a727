# The ported speed work, together

*What did the pieces taken from 6928d7d3 gain in a whole cluster, beside format 3's fixes?*

## The problem

That commit had a `dense` p99 of 1.5 to 1.8 s on 2.3 to 2.5 cores, where the release had 1.9 to 2.0 s on 3.2 to 3.5. Its pieces were ported one at a time, and each has an entry with its own gain,
measured in a loop or on a crowded machine. The same work added a digest of every batch, proof for every answer of the store, and warm connections. So the sum had to be measured.

## Measured

`dense --deployed --check 0/10` with default settings and fresh seeds, alternately with the release, on a 32-core EPYC machine that ran nothing else. Every run passed its checks.
The last column is how long the machine's processors waited for their host's.

| build | checkpoint p50 | p99 | hot table | append p99 | cores before the burst | host's wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| 7fb5a260 | 1,853 | 2,683 | 2,746 | 410 | 4.29 | 250 |
| 679b756b | 1,401 | 2,329 | 2,047 | 370 | 3.52 | 207 |
| 7fb5a260 | 1,313 | 1,992 | 2,157 | 369 | 3.80 | 94 |
| 679b756b | 1,055 | 1,695 | 1,875 | 321 | 3.61 | 105 |
| 7fb5a260 | 1,266 | 1,881 | 1,933 | 342 | 3.10 | 1 |
| 679b756b | 1,259 | 1,843 | 1,646 | 342 | 2.91 | 2 |

An earlier series, without [the bindings](porting-the-append-path.md), was on a noisier host:

| build | checkpoint p99 | cores | host's wait, s |
| --- | --- | --- | --- |
| 7fb5a260 | 2,961; 2,605; 2,214 | 5.02; 4.05; 3.42 | 517; 90; 9 |
| 902cd65d | 5,095; 2,004; 2,458 | 5.37; 3.93; 4.21 | 1,532; 65; 131 |

## What it shows

**The new build is no slower, and no gain is proven.** It is lower in each pair of the first table, but by less than the release's own range. In the one pair on a calm host the cores fell by 6% and the p99 by 2%.

I had expected most of that commit's fall of a quarter in cores. What is missing has not been profiled. These are the candidates:

- Not ported: [sealing from the home](../table/sealing-from-the-home.md), passes in parallel slices, and standbys that pause in a burst. The idle compiler was ported and taken out again, since it held safepoints for 1.7 s.
- That commit published a version for every sixth background merge, and read nothing back beside a log write. Both were later changed for safety, and stay.
- New costs: the digest, at 53 to 100 ns a row, is 0.02 to 0.04 cores by arithmetic. The flag against K14 and the warm connections were not measured in a cluster.

The next step is a profile of this build on a calm host, before the copying pass is built.
