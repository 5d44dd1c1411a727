# Measuring a real deployment

*What do TLS, partitions and a strict store cost?*

## The problem

The docs tell users to deploy with TLS, most real tables are partitioned, and S3 promises neither a saved-up second of
requests nor lasting connections. The bench had none of this, so tuning went into conditions that nobody runs.
`--deployed` turns them all on, and each has a flag, so that a cost can be pinned on one of them.

## The starting point

The node of b4ac9bc under the new harness, on a 32-core AMD EPYC machine that ran nothing else: three nodes of 4 cores, the blob
service on 6 and the load on 14. Each row is one run, and a hundredth of the tables were read back. Times are in ms.

| run | checkpoint p50 | p99 | append p99 | cores before the burst | CPU a checkpoint |
| --- | --- | --- | --- | --- | --- |
| `dense` | 692 | 1,587 | 318 | 3.5 | 4.7 |
| `dense --tls` | 6,242 | 6,869 | 2,384 | 4.0 | 24 |
| `dense --blob s3-strict` | 1,383 | 2,619 | 309 | 3.4 | 5.0 |
| `dense --buckets 8` (limited by the blob service's disk, see below) | 1,035 | 1,173 | 444 | 3.5 | 5.8 |
| `dense --partition-by 'day(due_at)'` | 1,231 | 2,179 | 302 | 3.4 | 10 |
| **`dense --deployed`** | 12,083 | **15,696** | 8,872 | 5.4 | 30 |
| `burst-then-read --deployed`; 40,370 until read | 21,135 | 29,164 | 20,021 | 4.3 | 62 |
| `many-tables --deployed` | 23,691 | 25,838 | 16,278 | 3.9 | 60 |

The costs multiply. TLS alone is 4.3 times the plain p99 and partitions 1.4, but together with the strict store they are 10 times, because
a late answer opens another connection, which needs another handshake. The host was busier during `dense --deployed` than during the
others, which is why its cores before the burst are above those of the two workloads below it, whose load is the same until then.

The same on six VMs (three nodes of 4 cores, the blob service on 8, the load on two of 8), one run each. Their network is a tunnel that
takes 0.7 of each node's cores, and even plain `dense` falls behind on it, so these show the direction and not the size.

| run | checkpoint p50 | p99 | append p99 |
| --- | --- | --- | --- |
| `dense` | 2,992 | 9,028 | 6,447 |
| `dense --tls` | 11,887 | 20,283 | 13,623 |
| `dense --deployed` | 833 of 2,000 clients and 360,385 appends were unfinished two minutes after the load | | |
| `quiet-burst --deployed` | 10,732 | 11,788 | 294 |
| `beside-a-backfill --deployed`: the small tables' bursts before the backfill; their worst beside it; its own | | 2,924 and 2,691; 9,200; 54,821 | 7,979 |

`cold-restart --deployed` was not run on this node.

## What the new node does

At 152501b, on the same kind of machine, one run each. Every run passed its checks.

| run | checkpoint p50 | p99 | the starting p99 | cores before the burst | CPU a checkpoint |
| --- | --- | --- | --- | --- | --- |
| `dense --deployed`, on a busy host | 1,423 | 3,361 | 15,696 | 5.0 | 8.1 |
| `dense-kill --deployed` | 1,642 | 2,822 | | 3.4 | 6.5 |
| `many-tables --deployed` | 4,045 | 4,436 | 25,838 | 3.5 | 22 |
| `burst-then-read --deployed`, until read; limited by the load | 2,966 | 4,456 | 40,370 | 3.4 | 15 |
| `quiet-burst --deployed` | 1,370 | 1,757 | | | 8.4 |

The collapse is gone, and the 1 s is not reached. No request was throttled: in every run the nodes' cores were full for two seconds or more.
A profile of one node's third of a quiet burst, on a VM at f65cd4b, had 5.2 core-seconds: 1.2 or more in the compilers, 1.0 in passes, 0.8 in clients'
handshakes and 0.7 in uploads. Cold code is a large part of it. With a burst of 500 every 8 s on one 8-core VM, the p99 went 2,359, 1,452, 1,164 and
then stayed between 720 and 1,122 for 22 more bursts.

A quarter of `cold-restart --deployed`, with every process on one 8-core VM, passed its checks but recovered slowly: the longest gap in writes was
47 s at f65cd4b and 56 s at 8c4b219, for an outage of 10 s. The VM was short of cores. While every node was down, the 2,000 retrying
clients alone took about 3 of them, twice their usual share. The nodes took over ten seconds to start and five more to replay up to 271 log objects a shard, and one was
later counted dead. So this is no figure for separate machines, but the clients' cost in an outage is worth a look.

## Choices in the harness

- **The blob service has two ports,** as S3 has. Nodes use the one with TLS. The checks and the admin routes use the plain one, so they need
  no trust store and cost the service nothing extra.
- **Nodes trust the store through the JVM's trust store.** A new setting would not have worked for the released node, which had to run under the
  same harness.
- **Its TLS is BoringSSL,** through Netty's engine under Jetty. Conscrypt is Jetty's usual way, but would have been a second native TLS library.
  All of TLS costs the service 0.15 cores over a run of `dense`.
- **A strict bucket holds 350 tokens, and a bulk delete can cost 1,000.** Refusing it for ever would be stricter than S3, so it is admitted when the
  bucket is full, and leaves a debt.
- **The load warms up on a real, throwaway node.** It used to have a fake one inside it, which spoke only plain HTTP and had to follow every change
  of the protocol. Now whatever the client speaks is what gets compiled, at the price of about five seconds before a run.
- **The proxy for `cut_peers` opens TLS,** because it tells a peer's connection by a header. Finding the sender from its port through `/proc` would
  have worked only on Linux.
- **An old node under a new harness** is `--node-build`. That needs a client that the old node understands, so for b4ac9bc it works only at the commits
  before the client's connection changed.

## The verdict found a limit on its first day

Whole seconds of CPU hide a burst that lasts one, so the load's and the blob service's cores are sampled ten times a second. The service also counts the
answers that leave over 100 ms after their drawn delay, which shows a disk or a pause that no CPU figure does.

With one bucket the rate limit had paced the uploads. With eight, 57% of the burst's answers were late while the service had two cores to spare. The
likely cause was its one committing thread, which copies and syncs every object under 1 MiB. The bench now runs it without syncs, and objects from 64 KiB
are written by their own request's thread. The profiles' delays are unchanged, and `tidewater blob` and `tidewater dev` still sync.

Its cost for each byte matters too, because the burst of `full` uploads 1.3 GB. For 4,000 PUTs of 660 MB over TLS, on a busy machine, the cheapest of six
rounds took 3.7 core-seconds with syncs, 2.9 without, and 2.8 when it also skipped the MD5 of a body that has a CRC-32C. The medians were 4.0, 5.8 and 3.8, so these runs
are too noisy to rank the steps. Afterwards, one run in five on the quiet machine still had late answers: 5% in `quiet-burst`.

The verdict also named the load in `burst-then-read`: its 14 cores were full for 2.4 of 3.9 s, while readers made every row again to compare it. That
comparing now waits until a read has been timed, and takes one core in each process. The workload has not been timed since.

## CPU a checkpoint

It is the nodes' CPU in the burst's seconds, less what they used in the minute before, over the clients. It is a lower bound when a node puts off packing
during a burst. Counting each checkpoint's own threads would need the node's help, and would miss the collector and the compiler.
