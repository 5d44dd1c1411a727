# Journal

One entry for each design decision (the problem, the options with their numbers, and the choice) and for each [bug](#bugs). An entry's figures are of the code of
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
| [lazy-publishing](lazy-publishing.md) | Why do background merges share a version? | as the default, by K9 |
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
| [leads](leads.md) | How was each lead about nodes, the log and the store settled? | |
| [leads-of-clients](leads-of-clients.md) | And each about clients, values and readers? | |
| [contradictions](contradictions.md) | Where did the manual disagree with itself, and which side won? | |
| [reading-the-specifications](reading-the-specifications.md) | Do the catalog and the tables follow Iceberg's specifications? | |

## Measuring

| entry | question | superseded |
| --- | --- | --- |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the bugs' fixes cost together? | |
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

## Bugs

Each says who found it, how it showed, its cause, the fix, its test and its cost. Those without an id were found while the others were being fixed.
[The README](../README.md#known-issues) lists what is still open.

| id | what happened |
| --- | --- |
| N1 | [Two clusters became one when a node of one took an address of the other](n1-stranger-at-a-reused-address.md) |
| N2 | [A node on a copy of the bucket joined the live cluster](n2-copy-joins-the-original.md) |
| N3 | [A node on a copy deleted the original's live files in an added bucket](n3-copy-deletes-from-added-bucket.md) |
| N4 | [A backup restored under another name was served, and then opened under neither name](n4-copy-under-another-name.md) |
| N5 | [A typo in the second bucket's URL was accepted, and served as empty](n5-wrong-second-bucket.md) |
| N6 | [After a restore two writers held one token, and new rows were acknowledged and dropped](n6-tokens-and-tickets-after-a-restore.md) |
| N7 | [A missing `cluster` object was made anew, and tables vanished](n7-missing-cluster-object.md) |
| N8 | [A shard whose folder was lost was served as new](n8-lost-shard-folder.md) |
| N9 | [`accept-loss` deleted two sound shards over one lost object of their parent](n9-children-of-a-damaged-parent.md) |
| N10 | [`accept-loss` fenced nobody, so an overlooked node lost rows in every shard](n10-accept-loss-fenced-nobody.md) |
| N11 | [A split shard's lost snapshot was not named, and `accept-loss` deleted its log and crashed](n11-lost-snapshot-of-a-child.md) |
| N12 | [After many added columns, maintenance replaced good files with one that could not be read](n12-unreadable-footer.md) |
| N13 | [Dropping a table broke every other table with its id](n13-tombstone-of-another-table.md) |
| N14 | [After a signal interrupted Python's `append`, `flush()` returned early](n14-flush-after-an-interrupted-append.md) |
| N15 | [A file that changed during `append` lost and doubled rows](n15-file-changed-during-load.md) |
| N16 | [A gzip file that was damaged between members loaded in part](n16-gzip-cut-between-members.md) |
| N17 | [A load stored every row, failed without saying so, and its retry doubled them](n17-load-ends-without-resume-line.md) |
| N18 | [Globs loaded `_temporary`, or skipped folders in silence](n18-glob-wrong-files.md) |
| N19 | [Links in a folder lost rows, or their `dt=` values](n19-folder-links-lose-rows.md) |
| N20 | [A Delta or Iceberg table's files were loaded, deleted rows too](n20-lake-table-files-loaded.md) |
| N21 | [A very large row passed the check, so its file was stored in part](n21-oversized-row-loads-in-part.md) |
| N22 | [A pandas range that was not the first level of its index loaded as nulls](n22-pandas-second-range-level-lost.md) |
| N23 | [A pandas Series of dicts stored 12:30 as midnight](n23-series-of-dicts.md) |
| N24 | [With `on_rejected`, a Polars frame with an unknown column was set aside whole](n24-polars-frame-set-aside-whole.md) |
| N25 | [A receipt let an admin of any namespace read another namespace's rows](n25-receipt-read-across-namespaces.md) |
| N26 | [Four small requests from a read token ran a node out of memory](n26-large-replies.md) |
| N27 | [Spark's incremental scan left out a whole commit](n27-incremental-scan-skips-a-commit.md) |
| N28 | [Spark's `min` and `max` of a wide decimal were values that no row held](n28-min-and-max-from-bounds.md) |
| N29 | [Spark missed rows that hold -0.0](n29-spark-negative-zero.md) |
| N30 | [Spark missed rows in a range of uuids](n30-spark-uuid-range.md) |
| N31 | [Polars gave no rows for a filter on a wide decimal without bounds](n31-polars-skips-decimals.md) |
| N32 | [PyIceberg's `!=` on an added column returned null rows](n32-pyiceberg-not-equal.md) |
| N33 | [A failed command exited 0 when its output's pipe closed](n33-closed-pipe-exits-0.md) |
| N34 | [A shorter `retention` deleted receipts an hour early](n34-shorter-retention-deletes-receipts.md) |
| N35 | [A node that had not heard of a bucket called a live receipt expired](n35-receipt-in-unheard-bucket.md) |
| N36 | [An append with no rows was acknowledged, and its cursor was lost](n36-rowless-append-drops-cursor.md) |
| N37 | [A cursor in unescaped UTF-8 was saved as other text](n37-cursor-in-url.md) |
| N38 | [`--like` took a comma before milliseconds for a zone, and `1e21` for text](n38-like-picks-wrong-type.md) |
| N39 | [The row counters counted repeats, and rows in no base table](n39-row-counters.md) |
| N40 | [Scans of merged rows ran a node out of memory after many added columns](n40-scan-after-added-columns.md) |
| N41 | [Scans of one small, sparse batch ran a node out of memory](n41-scans-of-sparse-rows.md) |
| N42 | [A burst of jobs that read their receipt of a wide, often altered table ended a node](n42-readers-of-a-long-schema-history.md) |
| N43 | [A node could not start on a full disk, or stayed up without serving](n43-no-start-on-a-full-disk.md) |
| N44 | [`append` ran out of memory on a Parquet file whose large values lay together](n44-parquet-clustered-values-oom.md) |
| N45 | [With one bucket down, a split shard in another could not change owner](n45-split-shard-needs-its-parents-bucket.md) |
| N46 | [No node could start while any one bucket was down](n46-no-start-with-a-bucket-down.md) |
| N47 | [With the first bucket down, a silent owner was never replaced](n47-silent-owner-with-first-bucket-down.md) |
| N48 | [After a restart, a node wrote to an added bucket that it could not use](n48-restart-uses-untried-bucket.md) |
| N49, K18 | [A transfer over a slow link was cut off and begun again for ever](n49-slow-transfers-start-again.md) |
| N50 | [A large batch on a slow link was sent again without end](n50-large-batch-on-a-slow-link.md) |
| N51 | [A batch that left out a very wide list was never acknowledged](n51-wide-lists-that-are-left-out.md) |
| N52 | [Creating a deep, wide table had its node counted as dead](n52-deep-schema-stalls-the-node.md) |
| N53 | [The Spark follower failed for good one `history` after its first run](n53-spark-follower-dies.md) |
| N54 | [The Spark follower stuck on a table that commits seldom](n54-follower-stuck-on-a-quiet-table.md) |
| N55 | [A scan did not carry on after an added column, or after six breaks](n55-scan-does-not-carry-on.md) |
| N56 | [A second look-up of an unserved table waited 89 s](n56-look-ups-wait-twice.md) |
| N58 | [The Java client could not connect by name while the common pool was busy](n58-look-ups-on-the-common-pool.md) |
| N59 | [A large call frame was overtaken by the frames behind it](n59-socket-calls-out-of-order.md) |
| N60 | [Cancelled scans went on retrying](n60-cancelled-scans-retry.md) |
| N61 | [A count whose response was cut failed with `bad_request`](n61-cut-count.md) |
| N62 | [A legal cursor got a bare 414](n62-long-cursor-bare-414.md) |
| N63 | [One call with cut-off Base64 failed its whole request](n63-bad-base64.md) |
| N64 | [A large frame of booleans was not divided, and failed its stream](n64-frames-of-booleans.md) |
| N65 | [Polars fails on filters on some fields of structs](n65-polars-struct-filters.md) |
| N66 | [A row that `addRow` threw on stayed in part](n66-half-a-row.md) |
| N67 | [A job on `ProcessPoolExecutor` exited 0 without its rows](n67-process-pool-executor.md) |
| N68 | [Two stray quotes in a TSV swallowed the rows between them](n68-tsv-quotes-swallow-rows.md) |
| N69 | [A large whole double got other digits in a decimal column](n69-double-into-decimal.md) |
| N70 | [Uuids of wrong lengths that added up were accepted, and shifted their neighbours](n70-uuid-lengths.md) |
| N71 | [SIGTERM ended a piped load with rows stored and nothing said](n71-piped-load-stops-in-silence.md) |
| N72 | [A resumed scan of a wide table gave rows twice, with a clean end](n72-resumed-scan-goes-back.md) |
| N73 | [Peeking at a Java scan made `readAll()` skip a batch](n73-peek-skips-a-batch.md) |
| N74 | [A scan that carried on succeeded with the rows of a new table of the same name](n74-scan-moves-to-a-new-table.md) |
| N75 | [A scan that outlived its version was told `no_such_table`](n75-outlived-scan.md) |
| K1 | [An owner acknowledged appends into a bucket that was restored under it](k1-writes-into-a-restored-bucket.md) |
| K2 | [A log that loses its newest objects just as every node dies is served as healthy](k2-a-loss-that-nothing-shows.md) |
| K3 | [After `accept-loss`, offsets counted rows that were given up](k3-offsets-that-count-lost-rows.md) |
| K4 | [After `accept-loss` a writer that resumed as told stored rows twice](k4-rows-that-offsets-forgot.md) |
| K5 | [Trash that a lost part of a log had filed deleted files in use](k5-trash-of-a-lost-part.md) |
| K6 | [Queued batches were dropped without a word when a client or its process ended](k6-writers-left-open.md) |
| K7 | [A backup that was copied while nodes ran left every table unreadable, and was called healthy](k7-torn-backups.md) |
| K8 | [A look-up that could not get its version in 3 s answered with the last one](k8-stale-look-up.md) |
| K9 | [With every node down, the stored table could be an hour old](k9-stored-table-an-hour-old.md) |
| K10 | [Stock readers give wrong rows with no error](k10-stock-readers-wrong-rows.md) |
| K11 | [Some values were treated differently by the way in](k11-values-by-way-in.md) |
| K12 | [A stale open fenced a live writer](k12-stale-open-fences-live-writer.md) |
| K13 | [Clocks that differed shortened the life of a receipt](k13-wrong-clocks-shorten-receipts.md) |
| K14, K15 | [Two failures that never came back](k14-k15-failures-that-never-came-back.md) |
| K15 | [One history check failed, and its record was lost unread](k15-a-failure-whose-record-was-lost.md) |
| K16 and N57 | [One survivor took every shard, and a full node was given a dead node's](k16-one-survivor-takes-every-shard.md) |
| K17 and K22 | [Does trouble end when its cause does?](k22-does-overload-end.md) |
| K19 | [K19, and parts of K18 and K21: a node that the store served worse than its peers kept its shards](k19-a-node-that-the-store-serves-worse.md) |
| K20 | [A broken table that was still written to stopped the healthy ones](k20-broken-table-fills-the-backlog.md) |
| K21 | [At three quarters of capacity, shards went on splitting and moving](k21-placement-does-not-rest.md) |
| K23 | [Stalls with no fault on were not reproduced](k23-unexplained-stalls.md) |
| K24 | [A scan with over 64 MiB of unmerged rows could not carry on](k24-scans-of-many-unmerged-rows.md) |
| K25 | [A node kept the schemas of tables that were long gone](k25-slow-leak.md) |
| K26 | [Idle connections' stream bindings filled a node's heap](k26-bindings-fill-the-heap.md) |
| K27 | [A client that pinged held its credit for good, and starved every table](k27-credit-held-by-pings.md) |
| K28 | [The key of TLS session tickets never changed, and commands mapped their cache at a fixed address](k28-lasting-keys-and-addresses.md) |
| K29 | [Readers missed files in other buckets and at other endpoints](k29-tables-in-several-places.md) |
| K30 | [PyIceberg and Polars failed on legal tables](k30-stock-readers-fail-loudly.md) |
| K31 | [An upload that lands very late is never deleted (open)](k31-late-uploads-stay.md) |
| K32 | [A WebSocket that broke the rules was closed without a word, and text was ignored](k32-websocket-closed-without-a-word.md) |
| K33 | [A test's MinIO did not start, and two test clusters could pick one port](k33-test-ports.md) |
| K34 and K36 | [Tests that had been loosened, deleted or skipped](k34-limits-that-were-loosened.md) |
| K35 | [In CI the history check met few faults, and judged neither deletion nor waits](k35-history-check-in-ci.md) |
| X7 | [A Python job that called `exec` lost its queued rows](x7-exec-dropped-queued-rows.md) |
| X9 | [Loads left out rows of empty cells and hidden names without a word](x9-rows-left-out-in-silence.md) |
| X17 | [PyIceberg still missed rows in the files of 0.1.0](x17-files-of-the-first-release.md) |
| X25 | [A `create_table` that came 10,000 drops late made its table again](x25-late-creation.md) |
| X32 | [A node whose clock was 15 minutes wrong could not use the store](x32-wrong-clock-cut-off.md) |
| X36 | [Checkpoints from the command line could not trip the alert for slow ones](x36-short-polls-hid-slow-checkpoints.md) |
| | [Abandoned scans of a silent store hold up other scans](new-abandoned-scans-keep-their-memory.md) |
| | [A node with an absolute name refused its own certificate](new-absolute-name-refuses-its-certificate.md) |
| | [`--like --decimal-mark comma` made a long of a column of addresses](new-addresses-taken-for-numbers.md) |
| | [A node started under a port that cannot exist](new-advertised-port-out-of-range.md) |
| | [Log writes waited in the queue of scans' reads](new-appends-queue-behind-scans.md) |
| | [A plain `multiprocessing.Process` could append only five batches a second](new-appends-wait-in-a-plain-process.md) |
| | [Python stored other instants while Arrow was told to ignore zones](new-arrow-ignores-zones.md) |
| | [An Arrow stream that was cut between two messages loaded in part](new-arrow-stream-cut-between-messages.md) |
| | [A future that was wrapped for asyncio and never awaited made a job exit 0 without its rows](new-asyncio-hides-a-failed-stream.md) |
| | [A paused node took `accept-loss`'s bar for its own log object, and lost what it then acknowledged](new-bar-passes-for-own-object.md) |
| | [A JSON call full of rows ended a small node](new-base64-rows-end-a-small-node.md) |
| | [A node that could not read the store blocked takeovers and hung scans, once its peers had restarted](new-blind-node-holds-every-shard.md) |
| | [A bucket that is added again after a restore can make a sound log look short](new-bucket-added-again-after-a-restore.md) |
| | [`bucket add` took a prefix inside the cluster's own](new-bucket-inside-a-bucket.md) |
| | [What a Python callback appended during the exit was not waited for](new-callback-appends-at-the-exit.md) |
| | [A done-callback that called `result()` made a Python job exit 0 without its rows](new-callback-hides-a-failed-stream.md) |
| | [A client waited for ever when another cluster had taken its addresses](new-client-waits-for-a-replaced-cluster.md) |
| | [Python's `Client.close()` did not wait for what callbacks appended](new-close-drops-callbacks-appends.md) |
| | [A job that closed its client in an exit handler lost rows with exit 0](new-close-in-an-exit-handler.md) |
| | [Python's `Client.close()` named only the first of several failed streams](new-close-names-one-stream.md) |
| | [Nodes that were stopped one just after another left no sign of how long a log was](new-close-stops-forget-positions.md) |
| | [A Java job whose class loader was closed lost its batches and exited 0](new-closed-class-loader.md) |
| | [`append -` crashed when standard input was closed](new-closed-standard-input.md) |
| | [Commands overlooked the heartbeats in other buckets](new-commands-overlook-spare-heartbeats.md) |
| | [Behind a slow proxy, copies of one log write kept each other from finishing](new-copies-fill-a-slow-link.md) |
| | [Ctrl-C on a pipeline stored half a line of CSV as a row](new-ctrl-c-stores-half-a-line.md) |
| | [One damaged object stopped `accept-loss`](new-damage-stops-accept-loss.md) |
| | [The fix for N31 swells the manifests of very wide tables of decimals](new-decimal-bounds-swell-manifests.md) |
| | [A data set's description had Parquet files refused as an Iceberg table's](new-description-taken-for-iceberg.md) |
| | [DuckDB's filters on a receipt missed rows that hold NaN or -0.0](new-duckdb-filters-lose-nan.md) |
| | [A job that ran a DuckDB `LIMIT` on a receipt never exited](new-duckdb-limit-hangs-the-exit.md) |
| | [DuckDB read a Python scan as garbage when a column was widened](new-duckdb-misreads-a-widened-scan.md) |
| | [An `Error` in a step that nobody waited for vanished, and its work hung](new-errors-vanish-in-futures.md) |
| | [Escaping the dots in Parquet's names changed exports, and made PyIceberg read nulls](new-escaped-dots-went-too-far.md) |
| | [The Java client's exit hook cost rows in programs that had a hook of their own](new-exit-hook-fights-the-programs-own.md) |
| | [`System.exit` in a Java callback hung for 30 s and lost its status](new-exit-in-a-callback.md) |
| | [`os._exit(numpy.uint8(0))` raised once `tidewater` was imported](new-exit-status-of-numpy.md) |
| | [A log that could not be trimmed, and maintenance that always failed, showed as healthy](new-failing-upkeep-looks-healthy.md) |
| | [A failure that only ends a Python thread loses its rows with exit 0 (open)](new-failure-ends-a-thread.md) |
| | [PyIceberg's `in` missed a file in which a float column was all zeros](new-file-of-zeros.md) |
| | [A 32-bit float's digits in a decimal depended on the columns beside it](new-floats-that-travel-row-by-row.md) |
| | [A forwarded request with many appends to one stream had no deadline](new-forwarded-appends-have-no-deadline.md) |
| | [A frozen node's one very large reply left no room for another](new-frozen-peer-holds-a-large-reply.md) |
| | [Rows from a generator were stored as they stood after its last row](new-generators-read-late.md) |
| | [Going back in the middle of a roll fenced live writers](new-going-back-fences-writers.md) |
| | [The fixes for wrong loads refused five kinds of sound input](new-good-inputs-refused.md) |
| | [A gzip file that was cut to no bytes loaded as no rows](new-gzip-cut-to-nothing.md) |
| | [A Java hook lost what it appended after `File.deleteOnExit`, with exit 0](new-hook-appends-after-a-temporary-file.md) |
| | [A Java hook that appends under a lock stalls while another adds a temporary file](new-hook-with-a-lock-stalls.md) |
| | [One Java hook's last appends went unchecked while another added a temporary file](new-hooks-race-past-the-check.md) |
| | [An Arrow append by HTTP stored null for a pandas index](new-http-arrow-drops-a-range-index.md) |
| | [One request with a huge text ended a small node](new-huge-text-ends-a-small-node.md) |
| | [A cache disk that hung stopped packs, large appends and merges](new-hung-cache-disk.md) |
| | [Python stored a `map()` or a generator as an empty list in a large batch](new-iterators-stored-empty.md) |
| | [The Java client's exit check blocked a hook's join, and halted a hook in its catch](new-java-hooks-joined-and-halted.md) |
| | [Arrow or Parquet files that were joined loaded in part](new-joined-files-load-in-part.md) |
| | [Adding thousands of columns to partitioned tables ran a node out of memory](new-joins-held-swollen-files.md) |
| | [A JSON batch of too many rows was refused only after it had been built](new-json-over-the-limit-is-refused-slowly.md) |
| | [A killed `accept-loss --restored`, finished without the flag, left old tickets valid](new-killed-restore-finished-plainly.md) |
| | [A paused node's snapshot could land beyond a restored log](new-late-snapshot-beyond-the-leap.md) |
| | [A snapshot's count of left-out rows overflowed](new-left-out-rows-overflow.md) |
| | [Smaller faults of loading, from a tester's leads](new-loading-leads.md) |
| | [`table locations` and `manifest --store` read a log that was known to be short](new-locations-of-a-short-log.md) |
| | [One run with a long `retention` stopped the deletion of all later files](new-long-retention-holds-later-files.md) |
| | [A long sweep was reported as stalled](new-long-sweep-looks-stalled.md) |
| | [A look-up that met a hand-over or a split answered without the merged rows](new-look-up-stale-during-hand-over.md) |
| | [A look-up of a busy table on a slow store chased ever newer merges](new-look-ups-chase-a-busy-table.md) |
| | [After a loss that only another shard showed, new rows vanished and a live file was deleted](new-loss-that-only-another-shard-shows.md) |
| | [`accept-loss` said only that a table "keeps rows", though it lost most of them](new-loss-told-as-kept-rows.md) |
| | [A bucket that no node could use went unreported](new-lost-bucket-looks-healthy.md) |
| | [A lost `buckets/N` was not named, and `status TABLE` named another table's file](new-lost-bucket-record-unnamed.md) |
| | [`accept-loss` did not mend a log that had lost an old claim](new-lost-old-claim-unmended.md) |
| | [Thousands of jobs that added the same column hung the whole shard](new-many-alters-wedge-shard.md) |
| | [Widenings of many tables at once had no shared bound on memory](new-many-widenings-at-once.md) |
| | [A node with the wrong certificate or `node` token looked healthy, and gave good tokens a 401](new-misfit-node-looks-healthy.md) |
| | [Four more filters on which stock readers fail](new-more-filters-that-readers-refuse.md) |
| | [A node that could send nothing took the sound node out with it](new-mute-peer-outvotes-a-sound-node.md) |
| | [NaN in a pandas Series of dicts was no longer null](new-nan-in-a-series-of-dicts.md) |
| | [NaN inside a cell of a pandas frame was not null](new-nan-inside-a-frames-cell.md) |
| | [`sweep-interval=999999d` kept a node from serving](new-never-as-a-duration.md) |
| | [After `accept-loss`, a table of several tablets never checkpointed again](new-no-checkpoint-after-accept-loss.md) |
| | [While the first or second bucket was down, no shard deleted anything](new-no-deletion-with-a-bucket-down.md) |
| | [A table had 40 commits without a round of maintenance](new-no-maintenance-under-churn.md) |
| | [A node with one live bucket and one copied bucket joined the cluster, and rows were lost](new-node-on-one-copied-bucket.md) |
| | [A node started with a key or a name by which nobody could connect](new-node-starts-unreachable.md) |
| | [A node that was refused only listings was handed shards that it could not open](new-node-that-may-not-list.md) |
| | [A node that woke before `accept-loss` had ended served a history that the restore had undone](new-node-wakes-during-a-restore.md) |
| | [PyIceberg's `not like` skips a truncated partition](new-not-like-skips-a-truncated-partition.md) |
| | [A null struct or map given as a pyarrow scalar was stored as a value](new-null-arrow-struct.md) |
| | [Python could not append a batch whose lists of structs with a uuid were all null](new-null-lists-of-uuids.md) |
| | [Spark and PyIceberg gave the rows of a null partition for `!=`](new-null-partition-is-unequal.md) |
| | [One argument that JSON could not spell hung a Python client for good](new-numpy-integer-hangs-the-client.md) |
| | [Restoring a backup from before the upgrade hung every running client](new-old-backup-gets-a-new-id.md) |
| | [A clean restore of an old backup left its trash for ever, as the "last copy" of rows](new-old-trash-called-last-copy.md) |
| | [Passes that waited for one bucket kept all others out of the pool](new-one-bucket-fills-the-pool.md) |
| | [One seed of the simulator gave two histories](new-one-seed-two-histories.md) |
| | [A pandas column of fixed-width bytes was cut at each value's first zero](new-pandas-bytes-cut-at-zero.md) |
| | [`to_pandas()` failed on a list of uuids](new-pandas-fails-on-lists-of-uuids.md) |
| | [Large ids in a pandas frame's named index were rounded when one was missing](new-pandas-index-rounds-ids.md) |
| | [A node that was paused during its second reading of a permit deleted live files](new-pause-in-a-permits-second-reading.md) |
| | [A trash list that landed while its permit was being dropped left its garbage for ever](new-permit-dropped-under-a-late-list.md) |
| | [`probes/0` was both an object and a folder](new-probe-hides-marks.md) |
| | [Python's `add_column` raised `TypeError` when a rival got in first](new-python-type-names-in-a-race.md) |
| | [A split under a long queue of batches took part of a node's row memory for good](new-queue-behind-large-batch-overflows.md) |
| | [A quiet table's metadata file grew with every round of a rewrite](new-quiet-table-metadata-grows.md) |
| | [Python stored null for a pandas index that came in an Arrow table](new-range-index-in-an-arrow-table.md) |
| | [Python mishandled three rarer layouts of Arrow](new-rare-arrow-layouts.md) |
| | [A Python reader that had raised ended cleanly when it was read on](new-reader-ends-cleanly-after-an-error.md) |
| | [An append that was refused in a callback lost its rows with exit 0](new-refused-append-only-logged.md) |
| | [Refusing `routes` could end a node's own feed of routes](new-refused-routes-end-the-feed.md) |
| | [A `MultiDict` kept only the last value of a repeated key](new-repeated-keys-in-a-mapping.md) |
| | [Two fixes overlooked that release 0.1 listed required fields in optional structs](new-required-fields-of-release-01.md) |
| | [Sound shards waited 30 s behind a claim that the store refused](new-rescue-waits-for-a-refused-claim.md) |
| | [`accept-loss --restored` accepted a torn copy, and dropped whole tables](new-restored-accepts-a-torn-copy.md) |
| | [A Java job that timed out and resumed was told that its rows might be lost](new-resume-after-a-deadline.md) |
| | [A bucket that came back stayed unusable while the first was down](new-returning-bucket-waits-for-the-first.md) |
| | [After K21's fix, a node that came back to a busy cluster got no shard](new-returning-node-gets-nothing.md) |
| | [One bucket's outage stopped the maintenance of other buckets' tables](new-round-waits-for-a-lost-log.md) |
| | [Nodes ignored what release 0.1's heartbeats showed of a short log](new-short-log-unseen-at-the-upgrade.md) |
| | [On four buckets, one slow bucket could still fill the memory of large passes](new-slow-bucket-fills-the-room-by-many-routes.md) |
| | [A bucket that was slow, but answered, held up the tables of other buckets](new-slow-bucket-holds-up-the-others.md) |
| | [A scan of 300 rows waited 18 s behind other readers, if its table had a list](new-small-scans-wait-for-tables-with-lists.md) |
| | [A split of a shard with over 1 GiB of rows in memory could not be finished](new-snapshot-over-a-gibibyte.md) |
| | [A deposed owner could store its snapshot over a restored log](new-snapshot-over-anothers-log.md) |
| | [A running Spark stream gives null for the new digits of a widened decimal](new-spark-stream-nulls-widened-decimals.md) |
| | [A PySpark job that left its stream open succeeded without its rows](new-spark-task-drops-its-rows.md) |
| | [One sparse table that could not upload held up every checkpoint by 30 s](new-sparse-pass-holds-up-the-others.md) |
| | [A burst of checkpoints of sparse, partitioned tables ran a node out of memory](new-sparse-passes-fill-the-heap.md) |
| | [A split that `accept-loss` gave up lived on in a heartbeat, and its shard stayed unserved](new-split-in-a-heartbeat.md) |
| | [A split moved sound tables into a bucket that was down](new-split-into-a-lost-bucket.md) |
| | [A Java stage on `whenReady()`, or of two futures, hid a writer's failure](new-stages-that-hid-a-failure.md) |
| | [`status TABLE` said `healthy` while that table's merge had stalled](new-stalled-table-is-healthy.md) |
| | [A starting node refused catalog requests in Tidewater's own form](new-starting-node-catalog-error.md) |
| | [A stranger with other tokens, at a dead node's address, ended open writers](new-strangers-401-ends-writers.md) |
| | [A folder's stray copies were loaded beside their files](new-stray-copies-in-a-folder.md) |
| | [`status` said `healthy` while a large batch could not be stored](new-stuck-large-batch-is-healthy.md) |
| | [The last survivor of many nodes replayed all their rows at once](new-survivor-replays-everything.md) |
| | [Five ways in which unusual files changed values, with exit 0](new-text-files-change-values.md) |
| | [A sound node gave way to a dead or a wrong twin](new-the-wrong-twin-stopped.md) |
| | [One table that the store throttled held up its namespace's checkpoints for minutes](new-throttled-table-starves-its-namespace.md) |
| | [With every node down, no example alert paged](new-total-outage-pages-nobody.md) |
| | [A crash between a snapshot and its trim left an idle shard's old log](new-trim-cut-short.md) |
| | [A node that nobody could reach took every shard, while another was slow at the store](new-troubled-peer-makes-a-tie.md) |
| | [Two nodes on one address looked healthy](new-two-nodes-on-one-address.md) |
| | [One node with a typo in the first bucket's URL damaged the running cluster](new-typo-in-first-bucket.md) |
| | [A node that nobody could reach was ready and healthy, and inherited shards](new-unreachable-node-looks-healthy.md) |
| | [Unread replies held up every other large reply of their token](new-unread-replies-hold-up-the-token.md) |
| | [A change of owner made an unread table miss its version](new-unread-version-skipped-by-restart.md) |
| | [`verify` found faults that were none](new-verify-finds-false-faults.md) |
| | [`verify` read none of a table's data while a history segment was missing](new-verify-stops-at-a-history-segment.md) |
| | [A wait for the first exception made a job exit 0 without its rows](new-wait-hides-a-failed-stream.md) |
| | [A node that was paused while taking a child served it after a restore had undone the split](new-woken-node-claims-an-undone-child.md) |
| | [A paused node that woke after a restore or `accept-loss` had live files deleted](new-woken-node-files-trash.md) |
| | [A woken node stopped a shard whose split a restore had undone](new-woken-node-knows-an-undone-split.md) |
| | [An owner that woke late said that the store had lost an object](new-woken-owner-blames-the-store.md) |
| | [A node with a wrong clock emptied a table's history](new-wrong-clock-empties-history.md) |
