Superseded by [one rule for placement](offered-load.md). These are the first release's runs.

# Thirty nodes on separate machines

*What did it do on thirty machines?*

- Each node had its own VM with 4 AMD EPYC cores, 16 GiB and 20,000 descriptors. Blob services had the same, with the `s3`
  profile and one bucket each, and load came from 8-core VMs. The hosts were shared, and took up to 0.5 of a node's cores in a burst.
- The network was a tunnel in user space with 60,000-byte packets and no added delay. One TCP stream between idle VMs carried 30 to
  230 MB a second, by pair. The tunnel took about one core of each node, which the figures include. There was no TLS.
- Nodes had default settings, the heap above, and four first shards each, unless the table says otherwise.

The load is [`ten-times.json`](../../../workloads/ten-times.json) with rows, jobs, tables, checkpoints and the hot table's tablets
in proportion, offered [from several machines](../../../docs/bench.md#load-from-several-machines). The rate rises in steps over the
first 30 s, and the first 40 s are not counted. The three nodes that are killed are fixed ones, not chosen for owning the hot table.
Each column is one run, unless it gives more.

| full load | 3 nodes | 10 nodes | 30 nodes |
| --- | --- | --- | --- |
| commit | `784315f` | `29a014c` | `784315f` |
| blob services, load machines | 1, 2 | 4, 6 | 12, 18 |
| rows a second for each node | 133,000 | 133,000 | 133,000 |
| checkpoints in a burst | 2,000 | 6,667 | 20,000 |
| checkpoint p50 / p99, first burst | 1.4 / 1.9 s | 2.3 / 3.9 s | 2.4 / 4.9 s |
| the same, second burst | 1.5 / 2.5 s | 2.3 / 4.4 s, with 1 node killed | 2.8 / 6.7 s, with 3 killed |
| the hot table in those bursts | 1.8 and 2.4 s | 4.8 and 7.2 s | 5.8 and 7.2 s |
| append p50 / p99, bursts and kills included | 0.16 / 0.6 s | 0.21 / 1.9 s | 0.20 / 2.4 s |
| longest write gap | 1.0 s | 7.5 s | 6.8 s |
| cores of a node, mean / busiest | 2.2 / 2.3 | 3.1 / 3.6 | 3.2 / 3.8 |
| cores of a blob service, steady / in a burst | 1.7 / 2.5 | 2.3 / 3.5 | 1.8 / 2.4 |
| cores of a load machine, steady / in a burst | 1.9 / 1.8 | 4.2 / 6.5 | 4.7 / 5.4 |
| busiest node's load over the mean, median / worst | 1.01 / 1.02 | 1.09 / 1.20 | 1.14 / 1.30 |

The aims were a p99 at 30 nodes within 1.5 times that at 3, and 8 s with three killed. The first is missed: the ratio is 2.6, or 1.5 at 70% of the load.
The second is met in this run, but the machines' speed varies from day to day. On a slower one, `29a014c` gave 2.7 s on 3 nodes, and
`ae63d71` gave 6.4 s on 30 and 11.4 s with the kill. Three builds before that gave 4.7 to 6.0 s, and 7.0 to 8.1 s.

The limit was the nodes' CPU, and then their links. In a burst the mean node was at 3.7 of its 4 cores. In the run of `ae63d71`, 0.25 of those were in passes, commits and
uploads, and about four fifths of the slowest 1% of checkpoints came from three nodes. Over half of their wait was for the seal. The busiest blob service
reached 3.8 cores and the busiest load machine 6.8, and the load began work at most 0.2 s late, so both added a little. Thirty nodes also share
hosts with each other, which three do not.

| 70% of the load, commit `e087b2a` or just before | 3 nodes, nine clusters at once | 30 nodes |
| --- | --- | --- |
| checkpoint p50 / p99, first burst | 0.9 to 1.5 s / 1.2 to 2.5 s; the median p99 is 1.8 s | 1.3 / 2.8 s |
| the same 30 s later, with 3 nodes killed | | 1.3 / 3.6 s |
| cores of a node | 1.8 to 2.1 | 2.5 |

| other runs, commit `29a014c` | blob services, load machines | result |
| --- | --- | --- |
| one table at 500,000 rows a second over 32 tablets, on 10 nodes grown from 12 shards | 4, 3 | 100 checkpoints, one a second: p50 0.62 s, p99 0.93 s |
| growing from 3 nodes to 10 at 400,000 rows a second | 3, 3 | no failed request. Over the minute of growth, append p99 was 0.53 s; in its worst second, 1.1 s |
| draining 7 of 10 nodes at once, at that rate | 3, 3 | no failed request. Append p99 was 0.57 s over the next minute |
| `full-kill`, with the hot table's owner unable to send for 15 s from 0.1 to 0.6 s into the burst | 2, 3 | its shards were served again 2.3 to 2.8 s into the burst. Checkpoint p50 3.4 s, p99 6.9 s, and 8.3 s for the hot table. The two survivors were out of CPU. About 360 appends waited 8 to 18 s to leave the cut node, for a reason not found |
| 3 nodes at full load with 96 shards | 1, 2 | 440 PUTs a second, against 330 with 12. Append p50 0.48 s, checkpoint p99 3.9 and 4.1 s |
| 30 nodes at full load, split from 12 shards, with the default heap (`784315f`) | 12, 18 | **failed to keep up.** A node's shards then share a bucket, and so one link. Nodes shed 47 shards, to peers that had no room either. Checkpoint p50 / p99 were 2.7 / 17 s, and 3.4 / 31 s with the kill. The longest write gap was 165 s, and 921 appends were still waiting 90 s after the load ended. See [shedding](shedding.md) |
| `tidewater table list`, 300,000 tables on 30 nodes (`ae63d71`) | | 16 s |

No check found a row lost or doubled, or a false checkpoint. Every table and every receipt was read in the 10-node run, the hot table's run, growing and
draining. The runs of `784315f` read a tenth of the tables on 3 nodes, and 4% on 30, where that left out the hot table. The others read a sample too.

One stream travels on one connection. At 30 nodes the three busiest tables, each one stream of 5 to 12 MB a second, have been up to 37 s behind on
these links. Give such a table several writers.
