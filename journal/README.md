# Journal

One entry for each design decision: the problem, the options with their numbers, and the choice. An entry's figures are of the code of
its day. [The manual](../README.md#docs) describes the product as it is.

## The log and its safety

| entry | question | superseded |
| --- | --- | --- |
| [prior-designs](prior-designs.md) | What did Lance and SlateDB learn about retries and fences? | |
| [log-of-commands](log-of-commands.md) | Why is a record judged when it is applied? | |
| [short-logs](short-logs.md) | How is a log that has lost its end noticed? | |
| [stalls-and-state](stalls-and-state.md) | How is stuck work shown, and state bounded? | |
| [upgrading](upgrading.md) | Why does the upgrade from format 1 not roll? | |
| [table-folders](table-folders.md) | Where do a table's files lie? | |
| [finding-orphans](finding-orphans.md) | How are uncommitted uploads found? | in part, by table-folders |

## Clients and requests

| entry | question | superseded |
| --- | --- | --- |
| [one-connection](one-connection.md) | Why one WebSocket, with credits and a reply for each call? | |
| [value-rules](value-rules.md) | How does Python follow the value rules without a copy? | |
| [request-limits](request-limits.md) | What does a node refuse, and where? | in part, by one-connection |
| [overload](overload.md) | Why did a node that fell behind stay behind? | in part, by one-connection and one-scheduler |
| [client-retries](client-retries.md) | How does a client find a new owner? | by one-connection |
| [forwarding-appends](forwarding-appends.md) | Should nodes forward appends? | by one-connection |

## Rows, Parquet and Iceberg

| entry | question | superseded |
| --- | --- | --- |
| [row-encoding](row-encoding.md) | Why a native row encoding? | |
| [encoding-once](encoding-once.md) | When is a row encoded? | |
| [parquet-writer](parquet-writer.md) | Why our own Parquet writer? | |
| [iceberg-commits](iceberg-commits.md) | Why are commits built in memory? | |
| [fewer-puts](fewer-puts.md) | Can a commit take under four PUTs? | |
| [lazy-publishing](lazy-publishing.md) | Why do background merges share a version? | |
| [history-by-time](history-by-time.md) | How are hours of snapshots kept cheaply? | |
| [table-maintenance](table-maintenance.md) | When are files compacted? | in part, by history-by-time |
| [stock-readers](stock-readers.md) | What makes Spark, Polars or PyIceberg miss rows? | |
| [scans-that-wait](scans-that-wait.md) | How do scans share threads and memory? | |
| [large-scans](large-scans.md) | Is a scan as quick as Iceberg's reader? | in part, by scans-that-wait |
| [rows-to-columns](rows-to-columns.md) | Can a burst copy pages? | by encoding-once |
| [many-partitions](many-partitions.md) | What does a pass over thousands of partitions hold? | by encoding-once |

## Bursts

| entry | question | superseded |
| --- | --- | --- |
| [one-scheduler](one-scheduler.md) | What goes first? | |
| [reading-after-a-burst](reading-after-a-burst.md) | What does it cost when every job then reads? | |
| [first-burst](first-burst.md) | Why is a first burst slow, and what still keeps it over 1 s? | |
| [cold-jvm](cold-jvm.md) | What does uncompiled code cost? | in part, by first-burst |
| [node-threads](node-threads.md) | How do appends stay quick while passes take every core? | in part, by one-scheduler |
| [burst-overheads](burst-overheads.md) | What did a burst spend besides merging? | in part, by one-connection and store-connections |
| [queue-order](queue-order.md) | Which table goes first? | by one-scheduler |
| [standing-back](standing-back.md) | Should background work pause for a burst? | by one-scheduler |
| [idle-nodes-take-passes](idle-nodes-take-passes.md) | Should idle nodes encode for busy ones? | by encoding-once |

## The store

| entry | question | superseded |
| --- | --- | --- |
| [store-connections](store-connections.md) | How does a node connect to S3? | |
| [losing-a-bucket](losing-a-bucket.md) | What if one node cannot write to a bucket? | |
| [hedging-and-throttling](hedging-and-throttling.md) | How are slow and throttled requests handled? | in part, by store-connections |
| [striping](striping.md) | Which bucket does a key go to? | in part, by table-folders |

## Takeovers and placement

| entry | question | superseded |
| --- | --- | --- |
| [offered-load](offered-load.md) | When does a shard move, and who watches whom? | |
| [thirty-nodes-by-default](thirty-nodes-by-default.md) | Why did thirty nodes with default settings fall behind? | |
| [following-the-log](following-the-log.md) | How is a takeover kept short? | |
| [cold-restart](cold-restart.md) | Why did restarting every node take minutes? | in part, by recovering |
| [recovering](recovering.md) | What kept a recovery from ending? | |
| [shards-per-node](shards-per-node.md) | How many logs should a node have? | |
| [splits](splits.md) | How does a shard split under load? | |
| [cold-takeover](cold-takeover.md) | Where does a new owner get its rows? | in part, by following-the-log |
| [slow-links](slow-links.md) | Why did four nodes of thirty never catch up? | in part, by offered-load |
| [placement](placement.md) | How is load evened out? | by offered-load |
| [shedding](shedding.md) | Why did a slow node look idle? | by offered-load |
| [membership-at-scale](membership-at-scale.md) | Can 300 nodes all ping each other? | by offered-load |

## The command line

| entry | question | superseded |
| --- | --- | --- |
| [command-start-up](command-start-up.md) | How does a JVM command start quickly? | |
| [inferring-schemas](inferring-schemas.md) | How are a text file's types chosen? | |
| [outside-the-columns](outside-the-columns.md) | What does a file say outside its columns? | |

## Checking

| entry | question | superseded |
| --- | --- | --- |
| [second-review](second-review.md) | What goes wrong where the rebuilt parts meet? | |
| [simulator](simulator.md) | Why simulate the real classes? | |
| [history-check](history-check.md) | Do the promises hold, seen from outside? | |
| [auditing-and-scenarios](auditing-and-scenarios.md) | Can `verify` be trusted? | |
| [spec-review](spec-review.md) | Does the code follow the specifications? | |
| [soak](soak.md) | Does anything grow with time? | |
| [bugs-found](bugs-found.md) | What have the checks found? | |

## Measuring

| entry | question | superseded |
| --- | --- | --- |
| [deployed-bench](deployed-bench.md) | What do TLS, partitions and a strict store cost? | |
| [steady-cpu](steady-cpu.md) | Where does the CPU go between bursts? | |
| [iceberg-peer](iceberg-peer.md) | How does buffered Iceberg compare? | |
| [kafka-peer](kafka-peer.md) | How does Kafka with the Iceberg sink compare? | |
| [blob-service](blob-service.md) | How does the stand-in for S3 keep up? | |
| [dirty-pages](dirty-pages.md) | Why did the bench's disk stall? | |
| [baseline](baseline.md) | What did the first working version do? | by first-release |
| [first-release](first-release.md) | What did release 0.1.0 do? | by [Performance](../docs/performance.md) |
| [remaining-time](remaining-time.md) | Why did that release miss some targets? | by deployed-bench |
| [thirty-nodes](thirty-nodes.md) | What did it do on thirty machines? | by [Scaling](../docs/scaling.md) |
