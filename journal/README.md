# Journal

Each [decision](#decisions) gives the problem, the options with their numbers, and the choice. Each [bug](#bugs) gives how it showed,
its cause, its fix and its test. An entry's figures and class names are of the code of its day.
[The manual](../README.md#docs) describes the product as it is.

`scripts/index-journal.py` writes this page from each entry's title, the question in italics below it, and any notice above it.

## Decisions

### The log, its fence and its format

- [A split shard's marker names no claims](decisions/log/a-marker-names-no-claims.md) Why did a node that remembered a lost row carry on, once in several runs?
- [Rows after a takeover](decisions/log/cold-takeover.md) Where does a new owner get its rows? (superseded in part)
- [The heir follows the log](decisions/log/following-the-log.md) How is a takeover kept short?
- [A node's disk bears witness against a wound-back store](decisions/log/landmarks.md)
- [K136: why an owner cannot leave a bucket that is wholly down](decisions/log/leaving-a-dead-bucket.md)
- [Level 5: the records that its four features will add](decisions/log/level-5.md)
- [Levels: an envelope names the lowest version that holds its contents](decisions/log/levels.md)
- [The log holds commands, and applying them decides](decisions/log/log-of-commands.md) Why is a record judged when it is applied?
- [Modelling the chain of segments, with splits, packs and losses](decisions/log/modelling-segments.md)
- [Only the last release rolls, and nodes serve only at its level or above](decisions/log/only-the-last-release-rolls.md)
- [What earlier designs teach about retries, abandonment and fences](decisions/log/prior-designs.md) What did Lance and SlateDB learn about retries and fences?
- [Proof of ownership by a shared read](decisions/log/proof-by-a-shared-read.md) Why does a look-up not write to the log, and why does it not simply wait for the next write?
- [As many logs as the load needs, and quiet logs](decisions/log/quiet-logs.md) Why does a small cluster have three logs, and why do they skip beats?
- [A log as a chain of segments, with several writes in flight](decisions/log/segments.md)
- [Shards per node](decisions/log/shards-per-node.md) How many logs should a node have?
- [A log that has lost its end](decisions/log/short-logs.md) How is a log that has lost its end noticed?
- [Splitting shards](decisions/log/splits.md) How does a shard split under load?
- [Stored records have types of their own](decisions/log/stored-types.md)
- [A takeover has five phases, and the checks for a lost store lie behind one interface](decisions/log/takeover-phases.md)
- [The flat log: fixed entries, and stream numbers that last for one object](decisions/log/the-flat-log.md)
- [The upgrade from 0.4, tried by following the changelog](decisions/log/the-upgrade-from-0.4.md) Does an operator who has only the changelog get from 0.4 to level 5 with every row?
- [The upgrade to format 3 stops every node once, and claims every shard](decisions/log/upgrade-to-format-3.md)
- [Upgrading from format 1, and letting the next change roll](decisions/log/upgrading.md)
- [When a log moves to another bucket](decisions/log/when-a-log-moves.md)

### A shard's streams, packs and merges

- [A flood gets the time that other tables leave](decisions/shard/a-flood-gets-what-is-left.md)
- [A limit on a namespace's rate that holds for the whole cluster](decisions/shard/a-limit-for-the-cluster.md)
- [A window for a flood](decisions/shard/a-window-for-a-flood.md) Why did other tables wait for seconds in an overload on real nodes, when in the simulator they did not?
- [Timers look only at tablets that have changed or fallen due](decisions/shard/agendas.md)
- [Making a backlog cheap](decisions/shard/backlogs.md) (of an unreleased commit)
- [Encoding a row once](decisions/shard/encoding-once.md) When is a row encoded?
- [Finding orphans by number](decisions/shard/finding-orphans.md) How are uncommitted uploads found? (superseded)
- [Passes on idle nodes](decisions/shard/idle-nodes-take-passes.md) Should idle nodes encode for busy ones? (superseded)
- [A shard and its node share nothing mutable](decisions/shard/leases.md)
- [Listing a million tables without writing to their logs](decisions/shard/listing-without-writes.md)
- [A pass over thousands of partitions](decisions/shard/many-partitions.md) What does a pass over thousands of partitions hold? (superseded)
- [One queue for each stream](decisions/shard/one-queue-for-each-stream.md) Where is the order of a stream's appends kept?
- [One rule for repeats](decisions/shard/one-rule-for-repeats.md)
- [One scheduler, by deadline](decisions/shard/one-scheduler.md) What goes first?
- [Overload that ends](decisions/shard/overload.md) Why did a node that fell behind stay behind? (superseded in part)
- [Shards pack in turns](decisions/shard/packing-in-turns.md) Why did twice the load cost 2.4 times as much, and why was one node so much busier than the others?
- [Passes on the standby, or quicker draining](decisions/shard/passes-on-the-standby.md) Should a slow node lend its passes to its standby, or give up its shards?
- [Queue order in a burst](decisions/shard/queue-order.md) Which table goes first? (superseded)
- [Rows keep their order until they are published](decisions/shard/rows-keep-their-order.md) What must a tablet guarantee before tables can have keys?
- [When rows become columns](decisions/shard/rows-to-columns.md) Can a burst copy pages? (superseded)
- [Stuck work, and state that only grows](decisions/shard/stalls-and-state.md) How is stuck work shown, and state bounded?
- [The last 150 ms of a burst with a node dead](decisions/shard/standing-back.md) Should background work pause for a burst? (superseded)
- [The node pulls: credit from free row memory, in fair shares](decisions/shard/the-node-pulls.md)
- [Tokens share a table's room for rows](decisions/shard/tokens-share-a-tables-room.md)

### Changing and publishing tables

- [A required column becomes optional with a new schema, and nothing else](decisions/table/allowing-nulls.md)
- [Renaming and dropping columns, through one way to change a definition](decisions/table/changing-a-definition.md)
- [Deleting and replacing rows: cuts between commits, and rounds that split and then drop](decisions/table/cuts-and-sifting.md)
- [Fewer PUTs for a merge](decisions/table/fewer-puts.md) Can a commit take under four PUTs?
- [Columns that writers bring, without a rewrite for each](decisions/table/gained-columns.md)
- [Keeping hours of snapshots without paying for them at each commit](decisions/table/history-by-time.md) How are hours of snapshots kept cheaply?
- [A job is a transaction of an empty table, and its outputs reserve their rows before one record decides](decisions/table/jobs-with-several-outputs.md)
- [Publishing background merges lazily](decisions/table/lazy-publishing.md) Why do background merges share a version? (superseded)
- [A name that differs from another only in case is refused](decisions/table/names-that-differ-in-case.md)
- [Every change to a base table is a `TableChange`, and one path rewrites files](decisions/table/one-door-for-changes.md)
- [One record of demand for each tablet](decisions/table/one-record-of-demand.md) Where does a node remember that a checkpoint is waiting?
- [Changing a table's partitioning, and sorting its files](decisions/table/partitioning-and-sorting.md)
- [Removing rows](decisions/table/removing-rows.md) (of an unreleased commit)
- [A replacement names the receipt that its job read, and the table's home compares the rows](decisions/table/replacing-what-was-read.md)
- [Retention is a table's own rule, by field id and by two clocks](decisions/table/retention.md)
- [The rows since a receipt](decisions/table/rows-since-a-receipt.md) (of an unreleased commit)
- [Schema drift](decisions/table/schema-drift.md) (of an unreleased commit)
- [Sealing from the home](decisions/table/sealing-from-the-home.md)
- [The rows since a position: stamps in files, and timelines across restores](decisions/table/stamps-and-timelines.md)
- [A folder for each table, in any bucket](decisions/table/table-folders.md) Where do a table's files lie?
- [Maintaining 30,000 tables on a request budget](decisions/table/table-maintenance.md) When are files compacted? (superseded in part)
- [A transaction lives at its table's home, and commits as one append or as staged data files](decisions/table/transactions.md)
- [Versions on demand](decisions/table/versions-on-demand.md) Why does a background merge get no Iceberg version, and what made that safe as the default?

### Membership and placement

- [A node's capacity halves or doubles](decisions/control/a-capacity-that-flapped.md) (superseded)
- [A cluster without room emptied one node after another](decisions/control/a-cascade-of-emptied-nodes.md) (superseded)
- [A cascade of full links, on thirty machines](decisions/control/a-cascade-of-full-links.md) Why was `ten-times` slower than before release 0.3, with five to eight of thirty nodes drained at all times?
- [A kill in a burst is short of cores](decisions/control/a-kill-is-short-of-cores.md) Where does the time go between a node's death and the last receipt?
- [A node earns its load: it warms up before it joins, and is ready only with its share](decisions/control/a-node-earns-its-load.md) Why did a rolling restart stall writes?
- [A quicker cold restart: fewer round trips, peers first, and no referees](decisions/control/a-quicker-cold-restart.md) Why did a restart of every node stop writes for half a minute, and what is left of that?
- [Why a cold restart took minutes](decisions/control/cold-restart.md) Why did restarting every node take minutes? (superseded in part)
- [Others' word for a death, a measured capacity, and a stricter test of room](decisions/control/frozen-starved-and-full-nodes.md)
- [Telling a full node from a broken one](decisions/control/full-or-broken.md) (superseded)
- [Telling a slow node from a slow cluster, a slow bucket and a busy node](decisions/control/judging-by-waits.md)
- [12, 24 and 300 small nodes in trouble, on one machine](decisions/control/many-small-nodes-in-trouble.md)
- [Membership at 300 nodes](decisions/control/membership-at-scale.md) Can 300 nodes all ping each other? (superseded)
- [One rule for placement](decisions/control/offered-load.md) When does a shard move, and who watches whom? (superseded in part)
- [One placer and a stored map, in place of ten judges](decisions/control/one-placer.md)
- [Placing shards by load](decisions/control/placement.md) How is load evened out? (superseded)
- [A successor reads the log before it is handed the shard](decisions/control/reading-before-a-hand-over.md)
- [What kept a recovery from ending](decisions/control/recovering.md) What kept a recovery from ending?
- [A placement that comes to rest](decisions/control/resting-placement.md) (of an unreleased commit)
- [A slow node looked like an idle one](decisions/control/shedding.md) Why did a slow node look idle? (superseded)
- [Thirty nodes, and four that never caught up](decisions/control/slow-links.md) Why did four nodes of thirty never catch up? (superseded in part)
- [Thirty nodes on separate machines](decisions/control/thirty-nodes.md) What did it do on thirty machines? (superseded)
- [Thirty nodes, after the cheaper paths](decisions/control/thirty-nodes-after-the-cheaper-paths.md)
- [Thirty nodes, beside a control](decisions/control/thirty-nodes-beside-a-control.md)
- [Thirty nodes with default settings](decisions/control/thirty-nodes-by-default.md) Why did thirty nodes with default settings fall behind?
- [Thirty nodes, on the release's code](decisions/control/thirty-nodes-on-the-release.md)
- [Thirty nodes that keep up, and their tail](decisions/control/thirty-nodes-under-load.md) (of an unreleased commit)
- [Two questions that only separate machines can answer](decisions/control/two-questions-for-separate-machines.md)
- [What a fault adds to a wait](decisions/control/what-a-fault-adds.md) (of an unreleased commit)
- [What a restart, a kill and four marginal tests waited for](decisions/control/what-a-restart-waited-for.md) Why did one node of thirty take a minute to roll, and why did four tests come close to failing?
- [What kept a slow node from being relieved](decisions/control/what-kept-a-slow-node-from-relief.md)
- [What separate machines had not yet shown](decisions/control/what-separate-machines-had-not-shown.md)
- [When every node is behind: do nothing twice, and put off what nobody waits for](decisions/control/when-all-are-behind.md) After a restart of every node, the cores were full for 15 s. How much of that work was needed?
- [What a starved or flooded cluster spends its time on](decisions/control/when-every-node-is-starved.md)
- [Asking a node why it is slow](decisions/control/why-a-node-is-slow.md) How can the placer drain a slow node within a second, and still never drain one that is merely full?
- [Rows cross between zones once, compressed](decisions/control/zones.md)

### Object stores

- [A cheaper request, and why files waited](decisions/store/a-cheaper-request.md) What does a checkpoint's storing cost, and what sets the time from its file to its receipt?
- [A narrow store: its files stay, and get no second copies](decisions/store/a-narrow-store.md) Why did one store of twenty, with a fifth of the bandwidth that it used, hold checkpoints for 22 s? Can their files go elsewhere?
- [The blob service](decisions/store/blob-service.md) How does the stand-in for S3 keep up? (superseded in part)
- [What a node may send to a slow or silent bucket](decisions/store/bounds-for-each-bucket.md)
- [Hedging and throttling](decisions/store/hedging-and-throttling.md) How are slow and throttled requests handled? (superseded in part)
- [A node that can read a bucket but not write to it](decisions/store/losing-a-bucket.md) What if one node cannot write to a bucket?
- [Azure and Google Cloud](decisions/store/other-clouds.md) How do nodes speak to two more clouds, and how is that checked without either?
- [Connections to the store](decisions/store/store-connections.md) How does a node connect to S3?
- [The CPU of a checkpoint's uploads](decisions/store/store-threads.md) (of an unreleased commit)
- [Striping over buckets](decisions/store/striping.md) Which bucket does a key go to? (superseded)
- [Keys for one table](decisions/store/vended-credentials.md) How does an engine that cannot have its requests signed read one table and no other?

### Rows, Parquet and Iceberg

- [Every commit is checked before it is published](decisions/lake/checking-commits.md) What keeps a defect in a writer of manifests from losing rows?
- [A commit is filled in from its parent's file](decisions/lake/commits-from-templates.md) How does a commit make Iceberg's three files cheaply, with still only one writer?
- [Compaction copies large row groups](decisions/lake/copying-row-groups.md)
- [Filters on the fields of structs](decisions/lake/filters-on-fields.md) How is a user erased by `user.id`?
- [Commits built in memory](decisions/lake/iceberg-commits.md) Why are commits built in memory?
- [Large scans against Iceberg's own reader](decisions/lake/large-scans.md) Is a scan as quick as Iceberg's reader? (superseded in part)
- [A burst on old tables](decisions/lake/old-tables.md) What does a checkpoint cost once its table has a month of history?
- [Writing and reading Parquet pages ourselves](decisions/lake/parquet-writer.md) Why our own Parquet writer?
- [Primary keys are resolved when a version is made, into position deletes](decisions/lake/primary-keys.md)
- [The row encoding, and reading Arrow without Arrow's vectors](decisions/lake/row-encoding.md) Why a native row encoding?
- [Scans that wait, park and move](decisions/lake/scans-that-wait.md) How do scans share threads and memory?
- [Keys ship once every interface and every check knows them](decisions/lake/shipping-keys.md)
- [Tables at rest](decisions/lake/tables-at-rest.md) Why are some partitions joined more readily than the doubling rule allows?

### Stock readers

- [An added column rewrites nothing](decisions/readers/added-columns-rewrite-nothing.md)
- [A receipt's DuckDB relation reads its files on demand](decisions/readers/duckdb-over-files.md)
- [Tables reach Glue by a process that keeps no state, and a load stays under 4 MB](decisions/readers/other-catalogs.md)
- [Polars 2 and DuckDB 2 are untested](decisions/readers/polars-2-and-duckdb-2.md)
- [Reading the catalog and the tables against Iceberg's specifications](decisions/readers/reading-the-specifications.md) Do the catalog and the tables follow Iceberg's specifications?
- [PyIceberg cannot travel to a snapshot that it would filter wrongly](decisions/readers/refusing-time-travel.md) The catalog sees no filter and no snapshot id. How can it refuse one snapshot, and keep followers going?
- [Engines read without keys, by remote signing](decisions/readers/remote-signing.md)
- [Writing for the readers that exist](decisions/readers/stock-readers.md) What makes Spark, Polars or PyIceberg miss rows?
- [Engines are given an empty folder as a table's location](decisions/readers/trino-and-orphan-files.md)
- [Readers wait, once, for the files that they would misread](decisions/readers/waiting-for-rewrites.md) (superseded in part)
- [Snapshots that PyIceberg would misread cannot be opened](decisions/readers/withheld-snapshots.md)
- [A version is withheld from readers that would misread it](decisions/readers/withholding-versions.md) What does a stock reader get while older files are being rewritten?

### Clients

- [A database's copy goes on only where its events prove it right, or on the operator's word](decisions/clients/a-copy-needs-proof.md)
- [A job has one connection, and nodes relay its appends](decisions/clients/a-job-has-one-connection.md)
- [A receipt tells what its checkpoint took](decisions/clients/a-receipt-tells-its-work.md)
- [The node parses a schema that Python is given as text](decisions/clients/a-schema-as-text.md)
- [A writer keeps a spare connection](decisions/clients/a-spare-connection.md)
- [How the clients retry, and how they find a new owner](decisions/clients/client-retries.md) How does a client find a new owner? (superseded)
- [Connectors write in the newest schema, and translate former names](decisions/clients/connectors-follow-names.md)
- [A database's copy goes by Kafka's order, and stops wherever that is not enough](decisions/clients/copying-a-database.md)
- [Clients decode a table's Parquet files, which travel in the scan's own response](decisions/clients/files-in-a-scan.md)
- [One request for each job](decisions/clients/forwarding-appends.md) Should nodes forward appends? (superseded)
- [A stream that is behind joins its batches](decisions/clients/joined-backlogs.md)
- [A Kafka cursor says where it was written](decisions/clients/kafka-cursors-are-stamped.md)
- [The Kafka sink seeks for itself, and checks each table's cursor](decisions/clients/kafka-cursors-decide.md)
- [A Kafka cursor keeps its gaps, and a commit says where reading began](decisions/clients/kafka-cursors-keep-gaps.md)
- [The Kafka sink's progress lives in Tidewater, and Connect tells it what an operator wants](decisions/clients/kafka-progress-lives-in-tidewater.md)
- [The Kafka sink reads Debezium's types by the column that they go to](decisions/clients/kafka-reads-debeziums-types.md)
- [The Kafka sink ships a converter, and no longer changes the worker](decisions/clients/kafka-ships-a-converter.md)
- [The Kafka Connect sink: a stream for each table and partition](decisions/clients/kafka-sink.md)
- [The Kafka sink reads five things from the worker's private fields](decisions/clients/kafka-sink-looks-into-the-worker.md)
- [The Kafka sink stands before the JSON converter, so that transforms have no defaults to put in](decisions/clients/kafka-transforms-get-no-defaults.md)
- [Leads about the clients, the command line, values and readers](decisions/clients/leads-of-clients.md) And each about clients, values and readers?
- [Leads about Kafka, Flink and Spark](decisions/clients/leads-of-connectors.md)
- [One connection, with a reply for each call](decisions/clients/one-connection.md)
- [The Java client ends by one ordinary shutdown hook](decisions/clients/one-shutdown-hook.md)
- [Only settling a lost batch lets a job exit with 0](decisions/clients/only-settling-excuses-a-loss.md)
- [Python sends the small batches that were queued together as one](decisions/clients/python-joins-what-is-queued.md)
- [A checkpoint, seal or scan waits for its own client's batches](decisions/clients/reads-wait-for-own-batches.md)
- [Spark and Flink share one writer, and small tasks carry their rows to the commit](decisions/clients/spark-and-flink.md)
- [Spark's `once` skips a write only on evidence](decisions/clients/spark-once-needs-evidence.md)
- [The protocol has a version, and a part's name has a stamp](decisions/clients/the-protocol-has-a-version.md)
- [One set of value rules, and how Python follows them without a copy](decisions/clients/value-rules.md) How does Python follow the value rules without a copy?

### The command line and loading files

- [Starting a command in 0.4 s on a JVM](decisions/loading/command-start-up.md) How does a JVM command start quickly?
- [What a large load by the command line costs, and how it was cut](decisions/loading/cost-of-a-load.md)
- [A value loses digits only if a person agreed](decisions/loading/digits-need-consent.md) When may a column round or cut a value?
- [A load that is in doubt names its flag](decisions/loading/doubt-names-its-flag.md) What does a load do when its input can be read in two ways?
- [Inferring a table from a text file](decisions/loading/inferring-schemas.md) How are a text file's types chosen?
- [One class guesses types, and pieces are joined by their evidence](decisions/loading/one-guess-of-types.md)
- [What a file says outside its columns](decisions/loading/outside-the-columns.md) What does a file say outside its columns?
- [Loading CSV: no strings, and several threads](decisions/loading/reading-csv-in-pieces.md) Why did loading CSV take over ten times as long as in DuckDB?
- [Loading what pandas saves by default, without guessing](decisions/loading/what-pandas-saves.md)

### The node's port, threads and monitoring

- [A plain POST, and how a tablet remembers its Idempotency-Key](decisions/server/a-plain-post.md)
- [A post is dated as early as it may have arrived](decisions/server/a-post-is-as-old-as-it-may-be.md)
- [Cheaper handshakes](decisions/server/cheaper-handshakes.md) (of an unreleased commit)
- [A node asks the kernel whether a tokens file is finished](decisions/server/half-written-files.md)
- [What belongs in the node, and what in the manifest](decisions/server/kubernetes.md)
- [Keeping appends quick while passes take every core](decisions/server/node-threads.md) How do appends stay quick while passes take every core? (superseded in part)
- [One tree of memory pools, with a checked total](decisions/server/one-tree-of-memory.md)
- [Tokens and certificates reload by comparing text](decisions/server/reloading.md)
- [What a node refuses, and where](decisions/server/request-limits.md) What does a node refuse, and where? (superseded in part)
- [Seeing a table's size and rate, and naming the busiest, among a million tables](decisions/server/seeing-tables.md)
- [Setting a rule to the value that it has counts as a change](decisions/server/setting-a-rule-always-counts.md)
- [The quota of a tablet's state falls gradually](decisions/server/the-quota-falls-gradually.md)
- [A job's upgrade is answered before the HTTP server sees it](decisions/server/upgrading-at-the-door.md)
- [Usage is counted where it happens, and stored by each node](decisions/server/usage-by-namespace.md)

### Backups, restores and lost objects

- [A backup keeps its earlier runs](decisions/repair/a-backup-keeps-its-earlier-runs.md)
- [A backup follows by storing how each table differs](decisions/repair/a-backup-that-follows.md)
- [A node takes a new endpoint only on proof, or on its operator's word](decisions/repair/a-new-endpoint-needs-proof.md)
- [A restore owns its table until that is whole](decisions/repair/a-restore-owns-its-table.md)
- [A restored table is created with all its schemas, and only a marked table is restored](decisions/repair/a-restored-table-is-born-with-its-history.md)
- [A trash list is either emptied or spared, by one put-if-absent](decisions/repair/a-trash-list-has-one-fate.md)
- [A backup reads the logs as a standby does, and keeps tables](decisions/repair/backup-reads-the-logs.md)
- [A page with two readings, a file that cannot be rewritten, and a store that lists wrongly](decisions/repair/damaged-files-and-wrong-listings.md)
- [`accept-loss --restored` is gone, and which of its guards stay](decisions/repair/no-restore-in-place.md)
- [A restore makes a new cluster](decisions/repair/restore-makes-a-new-cluster.md)
- [Restoring one table into a running cluster, through the front door](decisions/repair/restoring-one-table.md)
- [A backup takes a job's input only as far as some cursor needs](decisions/repair/the-least-cut-for-jobs.md)

### Speed

- [A burst's cores are full from its first millisecond, and the compiler comes after it](decisions/speed/a-burst-by-the-tenth-of-a-second.md) Is there idle time in a burst, or a compiler to silence, and what would it take to reach 0.8 s?
- [Why one node's gains vanished on three](decisions/speed/a-burst-on-three-nodes.md)
- [A stream's digest hashes each column's texts as one](decisions/speed/a-cheaper-digest.md)
- [Two costs of the harness in a burst](decisions/speed/a-cheaper-harness.md)
- [A pass is a fifth cheaper, and commits run in rounds](decisions/speed/a-cheaper-pass.md)
- [A seal waits up to a second for its pass, so that most checkpoints are one call](decisions/speed/a-checkpoint-in-one-call.md)
- [What is left of a checkpoint is flat, and a third of it is the handshake](decisions/speed/a-flat-profile.md) After passes, commits and uploads were made cheaper, where could another third come from?
- [One tablet at 600,000 rows a second](decisions/speed/a-hot-tablet.md)
- [A relay writes rows straight from the bytes that it read, and a flush needs no frame of its own](decisions/speed/a-lean-relay.md)
- [Towards a one-second burst](decisions/speed/a-one-second-burst.md) (of an unreleased commit)
- [A pass reads, encodes and uploads in memory that is used again](decisions/speed/a-pass-makes-no-garbage.md)
- [The append's way from the socket to the log](decisions/speed/append-path.md) (of an unreleased commit)
- [The append path with relays and standbys: fewer objects, and one node's highest rate](decisions/speed/appends-on-the-segmented-log.md)
- [The baseline](decisions/speed/baseline.md) What did the first working version do? (superseded)
- [What a burst spent its cores on, besides merging](decisions/speed/burst-overheads.md) What did a burst spend besides merging? (superseded in part)
- [The log is compressed while the link is full](decisions/speed/bytes-on-a-full-link.md) Where do a node's bytes to and from the store go, and which can be cut without costing CPU where the link has room?
- [A burst on a cold JVM](decisions/speed/cold-jvm.md) What does uncompiled code cost? (superseded in part)
- [A checkpoint's code is optimized during the warm-up, and not in the first burst](decisions/speed/compilers-in-a-burst.md)
- [A node's code is optimized before its first burst: less inlining, and a better training run](decisions/speed/compiling-a-node.md)
- [Who gets the cores in a burst: handshakes first, passes on every core, and the compiler last](decisions/speed/cores-in-a-burst.md)
- [What a row costs once it is logged](decisions/speed/cost-of-a-row.md) (of an unreleased commit)
- [What the fixes cost together](decisions/speed/cost-of-the-fixes.md) What did the bugs' fixes cost together?
- [Measuring a real deployment](decisions/speed/deployed-bench.md) What do TLS, partitions and a strict store cost?
- [Fewer writes to sockets: how long an acknowledgement is held, and paced polling](decisions/speed/fewer-socket-writes.md)
- [What the finished code measures against each aim](decisions/speed/figures-of-0.3.md)
- [The figures that release 0.4 published](decisions/speed/figures-of-0.4.md)
- [The figures of release 0.5](decisions/speed/figures-of-0.5.md) What does the finished code measure, and against what?
- [The first burst](decisions/speed/first-burst.md) Why is a first burst slow, and what still keeps it over 1 s? (superseded in part)
- [The first release's figures](decisions/speed/first-release.md) What did release 0.1.0 do? (superseded)
- [Against buffered Iceberg](decisions/speed/iceberg-peer.md) How does buffered Iceberg compare?
- [The optimizing compiler stays at nice 10: under SCHED_IDLE it stops the whole node](decisions/speed/idle-compiler.md)
- [Against Kafka with the Iceberg sink](decisions/speed/kafka-peer.md) How does Kafka with the Iceberg sink compare?
- [The Kafka Connect sink beside Iceberg's own](decisions/speed/kafka-sink-beside-icebergs.md)
- [A table's merge by age comes just before its next checkpoint](decisions/speed/merging-before-a-checkpoint.md) Can a burst find fewer rows to write, without more merges?
- [All logs write on one beat, and sockets are read just before it](decisions/speed/one-beat.md)
- [Porting the append path: bindings, fetching, and state that changes in place](decisions/speed/porting-the-append-path.md)
- [What the signer, the store's thread, AWS-LC, the warm-up and more warm connections each gain](decisions/speed/porting-the-store-and-handshake-work.md)
- [Reading after a burst](decisions/speed/reading-after-a-burst.md) What does it cost when every job then reads?
- [Where the remaining time goes](decisions/speed/remaining-time.md) Why did that release miss some targets? (superseded)
- [Slabs of logged rows are used again, and stay on the heap](decisions/speed/slabs-used-again.md) How do rows in memory stop setting off the collector?
- [Python's small appends skip Arrow, and its wide ones check each column once](decisions/speed/small-appends-in-python.md)
- [Where the steady CPU goes](decisions/speed/steady-cpu.md) Where does the CPU go between bursts?
- [A checkpoint's pass leaves pages raw while cores are scarce](decisions/speed/the-copying-pass.md)
- [The harness took two seconds of a burst that reads](decisions/speed/the-harness-in-a-burst-that-reads.md)
- [The main job, run by run, while its paths were made cheaper](decisions/speed/the-main-job-run-by-run.md)
- [The ported speed work, together](decisions/speed/the-ports-together.md) What did the pieces taken from 6928d7d3 gain in a whole cluster, beside format 3's fixes?
- [The whole job: where its time goes, and the tables of several tablets](decisions/speed/the-whole-job.md) A job opens a transaction, checkpoints, reads its new rows and commits. Why does that take twice as long as its checkpoint?
- [A log object is compressed only when a sample shows that it pays](decisions/speed/uncompressed-log.md)
- [Between bursts a node pays for waking: an account of three nodes, and five changes](decisions/speed/waking-less-often.md)
- [WebSocket frames, read and written in place](decisions/speed/websocket-in-place.md) What does our own framing gain over Netty's, and what does it cost?
- [Large passes copy too, but merging ahead and putting work off were not adopted](decisions/speed/what-a-burst-still-waits-for.md)
- [Where a kill in a burst costs time: the heirs' socket loops](decisions/speed/where-a-kill-costs-time.md)
- [Where a burst's time goes](decisions/speed/where-the-time-goes.md) Which phase, and which node, makes the slowest checkpoints slow?
- [What makes cost grow faster than load, and what is left of an append's](decisions/speed/why-twice-costs-more.md) Why does twice the load cost more than twice as much, and where can an append still get cheaper?

### Testing

- [A newcomer's hour](decisions/testing/a-newcomers-hour.md) Can somebody who knows only the README and the manual install 0.5 and use it?
- [One history run has cores of its own (K157, K159)](decisions/testing/a-quiet-history-run.md) How can CI judge waits while every core is busy?
- [A shorter run of all the tests](decisions/testing/a-shorter-ci.md) Why did CI take 33 minutes, and what shortened it?
- [A shorter manual](decisions/testing/a-shorter-manual.md) What does the manual leave out, and where did that go?
- [A test for every known issue](decisions/testing/a-test-for-every-known-issue.md) What became of the known issues that no test showed?
- [The simulator loses log objects, and runs the real `accept-loss`](decisions/testing/accepted-losses-in-the-simulator.md)
- [Auditing a bucket, and scenarios on real processes](decisions/testing/auditing-and-scenarios.md) Can `verify` be trusted?
- [Bugs that checks found](decisions/testing/bugs-found.md) What have the checks found?
- [The manual's caveats about readers, leaks and side effects](decisions/testing/caveats-in-the-manual.md)
- [Checking the promises on the finished 0.3.0](decisions/testing/checking-the-finished-code.md)
- [Checking the promises of format 3](decisions/testing/checking-the-promises-of-format-3.md)
- [Where the manual disagreed with itself or with the brief](decisions/testing/contradictions.md) Where did the manual disagree with itself, and which side won?
- [The disk that stalled every few minutes](decisions/testing/dirty-pages.md) Why did the bench's disk stall?
- [Drawn changes on real nodes](decisions/testing/drawn-changes-on-real-nodes.md) Do a table's changes still agree with a model when they are mixed, and nodes die during them?
- [A simulator with finite cores, links and connections](decisions/testing/finite-simulator.md)
- [Freezing format 3 with buckets and specimens](decisions/testing/freezing-format-3.md)
- [The history check](decisions/testing/history-check.md) Do the promises hold, seen from outside?
- [The history check of 0.5, on separate machines](decisions/testing/history-check-of-0.5-on-separate-machines.md) Do the promises hold when machines lose power, and why did one old run there fail?
- [The history check, on batch jobs, the placer and logs that move](decisions/testing/history-check-of-batch-jobs.md)
- [The history check, on deletes, replacements, retention and changed columns](decisions/testing/history-check-of-removals.md)
- [The history check, with deletes and dropped columns](decisions/testing/history-check-with-deletes.md) (of an unreleased commit)
- [The layers are a table in a test, read from class files](decisions/testing/layers.md)
- [Leads about nodes, the log and the store](decisions/testing/leads.md) How was each lead about nodes, the log and the store settled?
- [The long runs on 0.4](decisions/testing/long-runs-of-0.4.md)
- [The long runs on 0.5](decisions/testing/long-runs-of-0.5.md) What did the mutations, the old bugs' scripts and new seeds show before the last fixes, and can their verdicts be trusted?
- [The scripts that showed earlier faults, run again on 0.3.0](decisions/testing/old-reproductions-run-again.md)
- [Leads that are still open](decisions/testing/open-leads.md)
- [Promises that disagreed, or had been dropped](decisions/testing/promises-that-disagreed-or-were-dropped.md)
- [Reading the new code against its specifications](decisions/testing/reading-against-the-specifications.md) (of an unreleased commit)
- [A reading of the tests that changed with the placer, the relay, credit and the segmented log](decisions/testing/reading-of-the-tests-for-overload-and-segments.md)
- [A reading of the tests that changed with removals and the speed work](decisions/testing/reading-of-the-tests-for-removals-and-speed.md)
- [A reading of the tests that the last fixes of 0.4 changed](decisions/testing/reading-of-the-tests-of-the-last-fixes-of-0.4.md)
- [A reading of the tests that the fixes of 0.4 changed](decisions/testing/reading-of-the-tests-that-0.4-changed.md)
- [A reading of the tests that 0.5 changed](decisions/testing/reading-of-the-tests-that-0.5-changed.md)
- [A second reading of the tests that changed with format 3](decisions/testing/second-reading-of-format-3s-tests.md)
- [A second reading of the rebuilt core](decisions/testing/second-review.md) What goes wrong where the rebuilt parts meet?
- [A simulator that runs the real classes](decisions/testing/simulator.md) Why simulate the real classes?
- [Soaking months into an hour](decisions/testing/soak.md) Does anything grow with time?
- [The soak as deployed](decisions/testing/soak-as-deployed.md) (of an unreleased commit)
- [Reading the code against the specifications](decisions/testing/spec-review.md) Does the code follow the specifications?
- [Tests in tiers, side by side](decisions/testing/tests-in-tiers.md) Why did the tests take 23 minutes, and what shortens them without dropping a check?
- [Each assumption that 0.4 did not have must be one that no system could do without](decisions/testing/the-assumptions-against-the-last-release.md)
- [The last known losses: each guess became a proof, the user's word, or a refusal](decisions/testing/the-last-known-losses.md)
- [Three known issues had no test, and all three are real](decisions/testing/the-last-three-expected-failures.md)
- [Checking deletes, positions and the new append path](decisions/testing/third-review.md) (of an unreleased commit)
- [Scenarios of trouble, and the whole job, in the bench](decisions/testing/trouble-scenarios.md)
- [Trying a database's copy: its stops held, and the operator's word reached too far](decisions/testing/trying-a-copy-of-a-database.md)
- [Trying column changes, filters on fields and allow-null](decisions/testing/trying-columns.md)
- [Trying followers, other clouds and usage: every restore was exact, and one erasure left rows in the backup](decisions/testing/trying-followers-clouds-and-usage.md)
- [Fresh seeds and the older mutations, on the histories of 0.5](decisions/testing/trying-fresh-seeds.md)
- [Trying jobs and checked replacements: the nodes held, and the clients guessed wrongly what a job had read](decisions/testing/trying-jobs.md)
- [Trying the Kafka sink's progress and Spark's `once`](decisions/testing/trying-kafka-and-spark.md)
- [Trying primary keys: the tables held, and the recipe for a database made wrong copies](decisions/testing/trying-keys.md)
- [Trying late copies, exits and rights](decisions/testing/trying-late-copies-and-rights.md)
- [Trying loads and values](decisions/testing/trying-loads.md) Does exit 0 mean that every row is stored with its values?
- [Trying backups, restores, new endpoints and upgrades](decisions/testing/trying-restores.md)
- [Trying shared reads and versions on demand](decisions/testing/trying-shared-reads-and-versions-on-demand.md) Do the promises still hold, now that a read proves ownership, merges wait for a version, slabs are used again and tables have keys?
- [Trying the new refusals, and checking the tests that changed with them](decisions/testing/trying-the-new-refusals.md)
- [Trying the promises on level 5](decisions/testing/trying-the-promises.md) Do the promises still hold, now that the log is flat, buffers are used again and commits are filled in from templates?
- [Trying where the features of 0.5 meet: the rows held, and the manual left a way to keep deleted keys](decisions/testing/trying-where-features-meet.md)
- [Verdicts on the tests that were loosened before 0.4](decisions/testing/verdicts-on-loosened-tests.md)

## Bugs

### The log, its fence and its format

- [A split's child that had moved still waited for its old bucket](bugs/log/a-moved-child-waited-for-its-first-claim.md)
- [Each snapshot took quadratic time in a shard's changes of owner](bugs/log/changes-of-owner-cost-quadratic-time.md)
- [Nodes that were stopped one just after another left no sign of how long a log was](bugs/log/close-stops-forget-positions.md)
- [Going back in the middle of a roll fenced live writers](bugs/log/going-back-fences-writers.md)
- [K108: A node that slept through a wind-back took a silent bucket for a sound one](bugs/log/k108-silence-taken-for-consent.md)
- [A full tablet's merges waited behind its rows](bugs/log/merges-behind-waiting-rows.md)
- [N45: With one bucket down, a split shard in another could not change owner](bugs/log/n45-split-shard-needs-its-parents-bucket.md)
- [N154: on MinIO, a half-sent log write holds up the takeover for 30 s (open)](bugs/log/n154-a-half-sent-write-locks-the-claim.md)
- [N275: A quiet log that had moved hung when its old bucket died later](bugs/log/n275-moved-log-waits-for-its-old-bucket.md)
- [N634: logs that were read before a hand-over had no bound](bugs/log/n634-logs-read-ahead-were-not-counted.md)
- [`probes/0` was both an object and a folder](bugs/log/probe-hides-marks.md)
- [Nodes ignored what release 0.1's heartbeats showed of a short log](bugs/log/short-log-unseen-at-the-upgrade.md)
- [A split of a shard with over 1 GiB of rows in memory could not be finished](bugs/log/snapshot-over-a-gibibyte.md)
- [A deposed owner could store its snapshot over a restored log](bugs/log/snapshot-over-anothers-log.md)
- [A split moved sound tables into a bucket that was down](bugs/log/split-into-a-lost-bucket.md)
- [The last survivor of many nodes replayed all their rows at once](bugs/log/survivor-replays-everything.md)
- [A crash between a snapshot and its trim left an idle shard's old log](bugs/log/trim-cut-short.md)
- [Two more ways in which a wound-back bucket lost later rows](bugs/log/two-more-ways-to-be-wound-back.md)

### A shard's streams, packs and merges

- [The digest of a batch missed a map whose values had changed places](bugs/shard/digest-missed-swapped-map-values.md)
- [K147, K12: a stale open fenced a live writer](bugs/shard/k12-stale-open-fences-live-writer.md)
- [K20: a broken table that was still written to stopped the healthy ones](bugs/shard/k20-broken-table-fills-the-backlog.md)
- [K145, K31: an upload that lands very late is never deleted (open)](bugs/shard/k31-late-uploads-stay.md)
- [K126: a shard's state grows with each change of owner](bugs/shard/k126-lineage-grows.md)
- [A late copy of a staged batch let its part be committed again](bugs/shard/n106-a-part-was-committed-twice.md)
- [After a column was added, a used handle's commit of other floats got 200](bugs/shard/n107-a-used-handle-dropped-floats.md)
- [After columns changed, a stored commit was told that it was not stored](bugs/shard/n108-a-stored-commit-was-called-not-stored.md)
- [A stored replacement, sent again from the shell, was told that it was not stored](bugs/shard/n109-a-repeated-replacement-conflicted.md)
- [N111: Deleted rows stayed in the logs of a table's other tablets](bugs/shard/n111-deleted-rows-stay-in-other-logs.md)
- [N112: A column that was dropped before its rows were merged stayed in the log](bugs/shard/n112-dropped-column-stays-in-the-log.md)
- [N157: One log write under a fast clock stopped a shard's deletions for years](bugs/shard/n157-fast-clock-stops-deletion.md)
- [N163: each change of owner read every idle table's metadata](bugs/shard/n163-idle-tables-are-read.md)
- [An empty batch at an outdated offset was acknowledged without its cursor](bugs/shard/n166-an-unsaved-cursor-was-acknowledged.md)
- [New rows at a stream's used offsets were acknowledged and dropped](bugs/shard/n168-new-rows-at-used-offsets.md)
- [Other rows under a part's used index were acknowledged and dropped](bugs/shard/n169-other-rows-at-a-parts-index.md)
- [A used handle's commit got 200 if its further rows were all null](bugs/shard/n207-a-used-handle-dropped-rows-of-nulls.md)
- [N271: A hand-over between nodes whose clocks differed held deletions up for that long](bugs/shard/n271-hand-over-between-clocks.md)
- [N281: After a commit without rows, a node wrote level 4 into a cluster at level 3](bugs/shard/n281-empty-commit-writes-level-4.md)
- [N282: After a float is widened, a true repeat is not confirmed](bugs/shard/n282-widening-hides-repeats.md)
- [N283: A commit that ends in a row of nulls is not confirmed across the rise to level 4](bugs/shard/n283-rise-hides-a-commit.md)
- [N333: A retried snapshot could leave a deleted row in an idle log](bugs/shard/n333-retried-snapshot-keeps-rows.md)
- [N362: On a store without dates, a fast clock forgot posts' keys](bugs/shard/n362-a-fast-clock-forgot-keys.md)
- [N363: The repeat of a batch without rows moved the cursor back](bugs/shard/n363-a-repeat-moved-a-cursor-back.md)
- [N364: Values that end in their own checksum passed for repeats](bugs/shard/n364-checksummed-values-passed-for-repeats.md)
- [N366: Deleted values stayed in an idle tablet's snapshot](bugs/shard/n366-a-merges-bounds-stayed-in-an-idle-log.md)
- [N403: A node that woke from a freeze put erased rows back in the bucket](bugs/shard/n403-a-woken-owner-uploaded-erased-rows.md)
- [N462: parts that waited for a dead bucket kept sound tables from writing](bugs/shard/n462-stuck-parts-starve-other-tables.md)
- [N481: Some true repeats were refused across the rise to level 4](bugs/shard/n481-repeats-across-the-rise-of-level.md)
- [N482: A repeat still moved the cursor back while the next was being logged](bugs/shard/n482-a-repeat-overtook-a-cursor.md)
- [N484: A post with a date far in the future kept its key for good](bugs/shard/n484-a-future-date-kept-a-key.md)
- [N521: Repeats in their order still moved a cursor back](bugs/shard/n521-an-older-repeat-hid-the-newest-cursor.md)
- [N545: A post that was repeated in time was stored twice, if its key expired while it waited](bugs/shard/n545-a-key-expired-under-its-repeat.md)
- [N547: A repeat that named a schema which its table never had got `internal`](bugs/shard/n547-an-unknown-schema-was-an-internal-error.md)
- [N633: on a store without dates, a fast clock deleted receipts' files and staged parts early](bugs/shard/n633-a-fast-clock-deleted-early-without-dates.md)
- [While the first or second bucket was down, no shard deleted anything](bugs/shard/no-deletion-with-a-bucket-down.md)
- [Passes that waited for one bucket kept all others out of the pool](bugs/shard/one-bucket-fills-the-pool.md)
- [Different rows at an offset that was just used were acknowledged and dropped](bugs/shard/other-rows-at-a-used-offset.md)
- [A split under a long queue of batches took part of a node's row memory for good](bugs/shard/queue-behind-large-batch-overflows.md)
- [On a slow cluster, an open that was sent again and again never finished](bugs/shard/retried-opens-never-finished.md)
- [On four buckets, one slow bucket could still fill the memory of large passes](bugs/shard/slow-bucket-fills-the-room-by-many-routes.md)
- [A bucket that was slow, but answered, held up the tables of other buckets](bugs/shard/slow-bucket-holds-up-the-others.md)
- [K139: one sparse table that could not upload held up every checkpoint by 30 s](bugs/shard/sparse-pass-holds-up-the-others.md)
- [A burst of checkpoints of sparse, partitioned tables ran a node out of memory](bugs/shard/sparse-passes-fill-the-heap.md)
- [The status of a table missed that its metadata file was lost](bugs/shard/status-missed-a-lost-file.md)

### Changing and publishing tables

- [A delete that gave way to a burst kept the worker that the burst needed](bugs/table/a-delete-kept-the-worker-that-it-gave-way-for.md)
- [A new retention left unmerged rows for up to six hours](bugs/table/a-new-retention-left-unmerged-rows.md)
- [A removal that came while the log was stuck never ran](bugs/table/a-removal-behind-a-stuck-log.md)
- [Deletes queued behind other tables' maintenance](bugs/table/deletes-queue-behind-maintenance.md)
- [A table whose bucket was down could not be dropped, and its name not used again](bugs/table/drop-waited-for-a-lost-bucket.md)
- [A repeat of a holder's earlier commit was told that it was not stored](bugs/table/earlier-commit-called-not-stored.md)
- [K8: a look-up that could not get its version in 3 s answered with the last one](bugs/table/k8-stale-look-up.md)
- [K9: with every node down, the stored table could be an hour old](bugs/table/k9-stored-table-an-hour-old.md)
- [K13: clocks that differed shortened the life of a receipt](bugs/table/k13-wrong-clocks-shorten-receipts.md)
- [K122: an erased customer's name stayed in filters](bugs/table/k122-filters-outlive-an-erasure.md)
- [K146: one run with a long `retention` stopped the deletion of all later files](bugs/table/long-retention-holds-later-files.md)
- [A look-up that met a hand-over or a split answered without the merged rows](bugs/table/look-up-stale-during-hand-over.md)
- [A look-up of a busy table on a slow store chased ever newer merges](bugs/table/look-ups-chase-a-busy-table.md)
- [Thousands of jobs that added the same column hung the whole shard](bugs/table/many-alters-wedge-shard.md)
- [N13: dropping a table broke every other table with its id](bugs/table/n13-tombstone-of-another-table.md)
- [N34: a shorter `retention` deleted receipts an hour early](bugs/table/n34-shorter-retention-deletes-receipts.md)
- [N56: a second look-up of an unserved table waited 89 s](bugs/table/n56-look-ups-wait-twice.md)
- [N58: The Java client could not connect by name while the common pool was busy](bugs/table/n58-look-ups-on-the-common-pool.md)
- [A retention whose reply was lost was set again, after someone had turned it off](bugs/table/n104-a-retention-came-back.md)
- [`apply-retention` replaced a retention that a table got while the command waited](bugs/table/n105-apply-retention-overwrote.md)
- [N155: abandoned deletes with long filters worked on](bugs/table/n155-abandoned-deletes.md)
- [A namespace's default retention passed over a column in other letter case](bugs/table/n159-default-retention-minded-case.md)
- [N160: a replacement failed as `internal` after its column was renamed or dropped](bugs/table/n160-replacing-after-a-rename.md)
- [N162: `rows_replaced` gave fewer than 32 filters](bugs/table/n162-too-few-filters.md)
- [N203: an empty first replacement got a follower `rows_replaced`](bugs/table/n203-empty-first-replacement.md)
- [N204: a clock that was over a week wrong ended the deletes under way](bugs/table/n204-wrong-clock-ended-deletes.md)
- [Dropping `"city "` beside `city` stopped every open writer (N205)](bugs/table/n205-name-with-a-blank.md)
- [N209: look-ups succeeded while another tablet's merge could not be published](bugs/table/n209-look-ups-passed-over-other-tablets.md)
- [N542 and N543: A replacement's filter went too early, or never](bugs/table/n542-filters-went-with-the-wrong-purge.md)
- [N584: A rolling upgrade lost acknowledged rows, since 0.3 and 0.4 replayed one log differently](bugs/table/n584-two-releases-replay-one-log-differently.md)
- [N661: Dropping `"city "` beside `city` still stopped a busy writer](bugs/table/n661-the-retry-after-a-drop-never-ran.md)
- [N731: An abandoned change of retention took effect after its correction had succeeded](bugs/table/n731-an-abandoned-change-outlived-its-correction.md)
- [N774: An owner that had been cut off put erased rows back in the bucket](bugs/table/n774-a-cut-off-owner-uploaded-erased-rows.md)
- [N841: After a float was widened, `rows_replaced` gave a filter that missed the replaced rows](bugs/table/n841-a-widened-float-changed-a-filter.md)
- [N842: A holder whose filter could never hold again was told to try again](bugs/table/n842-a-holder-was-told-to-try-again.md)
- [N843: A partition field got a second name beside a column that had it in capitals](bugs/table/n843-a-partition-field-got-a-second-name.md)
- [N855, N904: A renamed column's name joined the keyword beside it in a filter](bugs/table/n855-a-new-name-joined-a-keyword.md)
- [A table had 40 commits without a round of maintenance](bugs/table/no-maintenance-under-churn.md)
- [A quiet table's metadata file grew with every round of a rewrite](bugs/table/quiet-table-metadata-grows.md)
- [A rename ended a table's expiry until its next look](bugs/table/rename-ends-an-expiry.md)
- [A follower was told to discard rows by a column's old name](bugs/table/replaced-filters-kept-old-names.md)
- [One bucket's outage stopped the maintenance of other buckets' tables](bugs/table/round-waits-for-a-lost-log.md)
- [Small files piled up in a table of many wide partitions](bugs/table/small-files-pile-up.md)
- [Three answers of success that left rows out](bugs/table/success-that-left-rows-out.md)
- [A change of owner made an unread table miss its version](bugs/table/unread-version-skipped-by-restart.md)
- [A node with a wrong clock emptied a table's history](bugs/table/wrong-clock-empties-history.md)
- [X25: a `create_table` that came 10,000 drops late made its table again](bugs/table/x25-late-creation.md)

### Membership and placement

- [After `bucket-moved`, the former endpoints could still pass](bugs/control/a-move-that-a-bucket-missed.md)
- [A second process at a node's address switched off the check for copies](bugs/control/a-second-process-hid-a-copy.md)
- [A node that could not read the store blocked takeovers and hung scans, once its peers had restarted](bugs/control/blind-node-holds-every-shard.md)
- [Commands overlooked the heartbeats in other buckets](bugs/control/commands-overlook-spare-heartbeats.md)
- [Empty probes passed slow buckets, so the placer blamed sound nodes](bugs/control/empty-probes-blamed-sound-nodes.md)
- [K16 and N57: one survivor took every shard, and a full node was given a dead node's](bugs/control/k16-one-survivor-takes-every-shard.md)
- [K19, and parts of K18 and K21: a node that the store served worse than its peers kept its shards](bugs/control/k19-a-node-that-the-store-serves-worse.md)
- [K21: at three quarters of capacity, shards went on splitting and moving](bugs/control/k21-placement-does-not-rest.md)
- [K17 and K22: does trouble end when its cause does?](bugs/control/k22-does-overload-end.md)
- [K23: stalls with no fault on were not reproduced](bugs/control/k23-unexplained-stalls.md)
- [K109: A stopped cluster started on one original bucket and one copy](bugs/control/k109-mix-of-original-and-copy.md)
- [K127, K128, K133, K137: sound nodes were emptied, and a broken one was spared](bugs/control/k128-sound-nodes-were-emptied.md)
- [K129: a cold restart stalled for 25 to 44 s (partly mended)](bugs/control/k129-warm-up-in-a-cold-restart.md)
- [K132: a shard was handed to a node that had not read its log](bugs/control/k132-handed-to-an-unready-node.md)
- [K138: the wrong side of a cut kept its shards](bugs/control/k138-the-wrong-side-of-a-cut.md)
- [K144: a trial's zeros stayed in a table's folder](bugs/control/k144-a-trial-was-left-behind.md)
- [K184: a slow node that is offered over half its capacity keeps its shards](bugs/control/k184-a-slow-node-in-a-busy-cluster.md)
- [A node that could send nothing took the sound node out with it](bugs/control/mute-peer-outvotes-a-sound-node.md)
- [N1: Two clusters became one when a node of one took an address of the other](bugs/control/n1-stranger-at-a-reused-address.md)
- [N2: A node on a copy of the bucket joined the live cluster](bugs/control/n2-copy-joins-the-original.md)
- [N152: Late heartbeats made a starting node call a sound bucket a copy](bugs/control/n152-late-heartbeats-make-a-copy.md)
- [N272: Heartbeats that land twice can still make a starting node call a bucket a copy](bugs/control/n272-repeated-heartbeats-make-a-copy.md)
- [N402: A node that started without the first bucket fell back to level 3](bugs/control/n402-a-spare-record-kept-the-old-level.md)
- [N494: After `bucket-moved`, a node with the former endpoints wrote into the retired bucket](bugs/control/n494-retired-bucket-still-accepted.md)
- [N496: Nodes that reached one bucket by two host names were refused](bugs/control/n496-two-routes-to-one-bucket.md)
- [N652: A live replica of one bucket passed for another route to it](bugs/control/n652-live-replica-passes-for-a-route.md)
- [A node started with a key or a name by which nobody could connect](bugs/control/node-starts-unreachable.md)
- [Sound shards waited 30 s behind a claim that the store refused](bugs/control/rescue-waits-for-a-refused-claim.md)
- [After K21's fix, a node that came back to a busy cluster got no shard](bugs/control/returning-node-gets-nothing.md)
- [A split that `accept-loss` gave up lived on in a heartbeat, and its shard stayed unserved](bugs/control/split-in-a-heartbeat.md)
- [Nodes that were too starved to report their waits looked prompt](bugs/control/starved-nodes-looked-prompt.md)
- [A sound node gave way to a dead or a wrong twin](bugs/control/the-wrong-twin-stopped.md)
- [A node that nobody could reach took every shard, while another was slow at the store](bugs/control/troubled-peer-makes-a-tie.md)
- [Two nodes on one address looked healthy](bugs/control/two-nodes-on-one-address.md)
- [X32: a node whose clock was 15 minutes wrong could not use the store](bugs/control/x32-wrong-clock-cut-off.md)

### Object stores

- [`bucket add` took a prefix inside the cluster's own](bugs/store/bucket-inside-a-bucket.md)
- [K28: the key of TLS session tickets never changed, and commands mapped their cache at a fixed address](bugs/store/k28-lasting-keys-and-addresses.md)
- [K110: a store whose put-if-absent fails only while it is degraded (open)](bugs/store/k110-put-if-absent-fails-when-degraded.md)
- [K152: nodes send the store requests that it denies](bugs/store/k152-denied-requests.md)
- [A lost `buckets/N` was not named, and `status TABLE` named another table's file](bugs/store/lost-bucket-record-unnamed.md)
- [N5: a typo in the second bucket's URL was accepted, and served as empty](bugs/store/n5-wrong-second-bucket.md)
- [N7: a missing `cluster` object was made anew, and tables vanished](bugs/store/n7-missing-cluster-object.md)
- [N8: A shard whose folder was lost was served as new](bugs/store/n8-lost-shard-folder.md)
- [N35: a node that had not heard of a bucket called a live receipt expired](bugs/store/n35-receipt-in-unheard-bucket.md)
- [N46: no node could start while any one bucket was down](bugs/store/n46-no-start-with-a-bucket-down.md)
- [N47: With the first bucket down, a silent owner was never replaced](bugs/store/n47-silent-owner-with-first-bucket-down.md)
- [N48: after a restart, a node wrote to an added bucket that it could not use](bugs/store/n48-restart-uses-untried-bucket.md)
- [N49, K18: a transfer over a slow link was cut off and begun again for ever](bugs/store/n49-slow-transfers-start-again.md)
- [N151: With one bucket over its quota, no node could start](bugs/store/n151-no-start-with-a-full-bucket.md)
- [N156: Heartbeats piled up in a versioned bucket, and at its limit a restart split the cluster](bugs/store/n156-versioned-heartbeats-pile-up.md)
- [N158: A node whose clock was a few minutes slow signed URLs that had expired](bugs/store/n158-slow-clock-signs-expired-urls.md)
- [N631: a store that always took 7 s for a small upload never stored it](bugs/store/n631-only-a-reads-timeout-grew.md)
- [A node with one live bucket and one copied bucket joined the cluster, and rows were lost](bugs/store/node-on-one-copied-bucket.md)
- [A node that was refused only listings was handed shards that it could not open](bugs/store/node-that-may-not-list.md)
- [A pod's token was posted to the store](bugs/store/pod-token-sent-to-the-store.md)
- [The probe passed a store whose put-if-absent was a look and then a write](bugs/store/put-if-absent-that-is-not-atomic.md)
- [A bucket that came back stayed unusable while the first was down](bugs/store/returning-bucket-waits-for-the-first.md)
- [One slow listing let a wrong clock through](bugs/store/slow-listing-loosened-the-stores-clock.md)
- [A 200 from the store was believed, whatever came with it](bugs/store/success-without-proof.md)
- [One table that the store throttled held up its namespace's checkpoints for minutes](bugs/store/throttled-table-starves-its-namespace.md)
- [One node with a typo in the first bucket's URL damaged the running cluster](bugs/store/typo-in-first-bucket.md)

### Rows, Parquet and Iceberg

- [Abandoned scans of a silent store held up other scans](bugs/lake/abandoned-scans-keep-their-memory.md)
- [Adding thousands of columns to partitioned tables ran a node out of memory](bugs/lake/joins-held-swollen-files.md)
- [K149, K24: a scan with over 64 MiB of unmerged rows could not carry on](bugs/lake/k24-scans-of-many-unmerged-rows.md)
- [K123: A busy node's live heap grew all through the soak](bugs/lake/k123-encoders-buffers-only-grew.md)
- [A snapshot's count of left-out rows overflowed](bugs/lake/left-out-rows-overflow.md)
- [Widenings of many tables at once had no shared bound on memory](bugs/lake/many-widenings-at-once.md)
- [N12: after many added columns, maintenance replaced good files with one that could not be read](bugs/lake/n12-unreadable-footer.md)
- [N40: scans of merged rows ran a node out of memory after many added columns](bugs/lake/n40-scan-after-added-columns.md)
- [N41: scans of one small, sparse batch ran a node out of memory](bugs/lake/n41-scans-of-sparse-rows.md)
- [K125, N51: a batch that left out a very wide list was never acknowledged](bugs/lake/n51-wide-lists-that-are-left-out.md)
- [N75: A scan that outlived its version was told `no_such_table`](bugs/lake/n75-outlived-scan.md)
- [N101: widening a column dropped whole files of a table that 0.1 wrote](bugs/lake/n101-widening-dropped-files.md)
- [N102: replacing a quarter of a million files broke the table](bugs/lake/n102-large-replacement.md)
- [N149: sorting very large rows ran each owner out of memory](bugs/lake/n149-sorting-large-rows.md)
- [N150: very long partition values ran the owner out of memory](bugs/lake/n150-long-partition-values.md)
- [N161: a delete in a null partition of 0.1 failed as `internal`](bugs/lake/n161-delete-in-a-null-partition.md)
- [N167: a filter rounded its literal to the nearest float](bugs/lake/n167-float-literals.md)
- [N201: a file that was missing during a rewrite was never rewritten](bugs/lake/n201-a-file-that-is-put-back.md)
- [N202: fields added inside a very long list make its row unreadable](bugs/lake/n202-fields-added-inside-a-long-list.md)
- [N206: a damaged page header gave wrong values](bugs/lake/n206-damaged-page-header.md)
- [N292: one lost small file stopped the rewrite of the others](bugs/lake/n292-a-lost-file-in-a-join.md)
- [N293: a file that was put back waited for another that was still lost](bugs/lake/n293-a-file-waits-for-a-lost-one.md)
- [N522: After a filter was forgotten, the error's own advice doubled rows](bugs/lake/n522-advice-after-a-forgotten-filter.md)
- [N632: a filter refused `x != 5e-324`](bugs/lake/n632-tiny-literals-were-refused.md)
- [A scan of 300 rows waited 18 s behind other readers, if its table had a list](bugs/lake/small-scans-wait-for-tables-with-lists.md)

### Stock readers

- [Older files never gained a struct's fields past the first few hundred](bugs/readers/added-struct-fields-were-left-out.md)
- [Spark's `.changes` missed rows, and our follower doubled them](bugs/readers/changes-missed-rows.md)
- [The fix for N31 swells the manifests of very wide tables of decimals](bugs/readers/decimal-bounds-swell-manifests.md)
- [DuckDB's filters on a receipt missed rows that hold NaN or -0.0](bugs/readers/duckdb-filters-lose-nan.md)
- [A job that ran a DuckDB `LIMIT` on a receipt never exited](bugs/readers/duckdb-limit-hangs-the-exit.md)
- [DuckDB read a Python scan as garbage when a column was widened](bugs/readers/duckdb-misreads-a-widened-scan.md)
- [K10: stock readers give wrong rows with no error](bugs/readers/k10-stock-readers-wrong-rows.md)
- [K151, K29: readers missed files in other buckets and at other endpoints](bugs/readers/k29-tables-in-several-places.md)
- [K150, K30: PyIceberg and Polars failed on legal tables](bugs/readers/k30-stock-readers-fail-loudly.md)
- [K114 and K164: a timer decided whether a stock reader got right rows](bugs/readers/k114-a-timer-decided.md)
- [K115: files that 0.2 left without a struct's fields counted as sound](bugs/readers/k115-narrow-files-of-0.2.md)
- [Four more filters on which stock readers fail](bugs/readers/more-filters-that-readers-refuse.md)
- [N27: Spark's incremental scan left out a whole commit](bugs/readers/n27-incremental-scan-skips-a-commit.md)
- [N28: Spark's `min` and `max` of a wide decimal were values that no row held](bugs/readers/n28-min-and-max-from-bounds.md)
- [N29: Spark missed rows that hold -0.0](bugs/readers/n29-spark-negative-zero.md)
- [N30: Spark missed rows in a range of uuids](bugs/readers/n30-spark-uuid-range.md)
- [N31: Polars gave no rows for a filter on a wide decimal without bounds](bugs/readers/n31-polars-skips-decimals.md)
- [N32: PyIceberg's `!=` on an added column returned null rows](bugs/readers/n32-pyiceberg-not-equal.md)
- [N42: a burst of jobs that read their receipt of a wide, often altered table ended a node](bugs/readers/n42-readers-of-a-long-schema-history.md)
- [N53: the Spark follower failed for good one `history` after its first run](bugs/readers/n53-spark-follower-dies.md)
- [N54: the Spark follower stuck on a table that commits seldom](bugs/readers/n54-follower-stuck-on-a-quiet-table.md)
- [N65: Polars fails on filters on some fields of structs](bugs/readers/n65-polars-struct-filters.md)
- [N147: PyIceberg filters an earlier snapshot by the present columns](bugs/readers/n147-time-travel-by-a-reused-name.md)
- [N148: Polars panicked after a list or map was added](bugs/readers/n148-snapshot-without-the-new-list.md)
- [N291: a writer from before a change of columns kept PyIceberg and Polars out](bugs/readers/n291-an-old-writer-keeps-readers-out.md)
- [N294: Polars still panics on an idle table to which 0.3.0 added a list](bugs/readers/n294-a-list-added-before-the-upgrade.md)
- [N635: PyIceberg aborts on a filtered scan with a map column](bugs/readers/n635-pyarrow-aborts-on-a-filtered-map.md)
- [N663: Two kinds of time travel passed the guard for PyIceberg](bugs/readers/n663-another-case-passed-the-guard.md)
- [PyIceberg's `not like` skips a truncated partition](bugs/readers/not-like-skips-a-truncated-partition.md)
- [Spark and PyIceberg gave the rows of a null partition for `!=`](bugs/readers/null-partition-is-unequal.md)
- [Two fixes overlooked that release 0.1 listed required fields in optional structs](bugs/readers/required-fields-of-release-01.md)
- [A running Spark stream gives null for the new digits of a widened decimal](bugs/readers/spark-stream-nulls-widened-decimals.md)
- [X17: PyIceberg still missed rows in the files of 0.1.0](bugs/readers/x17-files-of-the-first-release.md)

### Clients

- [A plain `multiprocessing.Process` could append only five batches a second](bugs/clients/appends-wait-in-a-plain-process.md)
- [Python stored other instants while Arrow was told to ignore zones](bugs/clients/arrow-ignores-zones.md)
- [A future that was wrapped for asyncio and never awaited made a job exit 0 without its rows](bugs/clients/asyncio-hides-a-failed-stream.md)
- [What a Python callback appended during the exit was not waited for](bugs/clients/callback-appends-at-the-exit.md)
- [A done-callback that called `result()` made a Python job exit 0 without its rows](bugs/clients/callback-hides-a-failed-stream.md)
- [A client waited for ever when another cluster had taken its addresses](bugs/clients/client-waits-for-a-replaced-cluster.md)
- [Python's `Client.close()` did not wait for what callbacks appended](bugs/clients/close-drops-callbacks-appends.md)
- [A job that closed its client in an exit handler lost rows with exit 0](bugs/clients/close-in-an-exit-handler.md)
- [Python's `Client.close()` named only the first of several failed streams](bugs/clients/close-names-one-stream.md)
- [A Java job whose class loader was closed lost its batches and exited 0](bugs/clients/closed-class-loader.md)
- [K185: behind a slow proxy, copies of one log write kept each other from finishing](bugs/clients/copies-fill-a-slow-link.md)
- [Python listed every address of an IP network](bugs/clients/endless-iterables.md)
- [Spark and Flink took other rows for a replay, or never committed](bugs/clients/engines-skip-other-rows.md)
- [The Java client's exit hook cost rows in programs that had a hook of their own](bugs/clients/exit-hook-fights-the-programs-own.md) (superseded)
- [`System.exit` in a Java callback hung for 30 s and lost its status](bugs/clients/exit-in-a-callback.md)
- [`os._exit(numpy.uint8(0))` raised once `tidewater` was imported](bugs/clients/exit-status-of-numpy.md)
- [A failure that only ended a Python thread lost its rows with exit 0 (K112)](bugs/clients/failure-ends-a-thread.md)
- [A 32-bit float's digits in a decimal depended on the columns beside it](bugs/clients/floats-that-travel-row-by-row.md)
- [Rows from a generator were stored as they stood after its last row](bugs/clients/generators-read-late.md)
- [A Java hook lost what it appended after `File.deleteOnExit`, with exit 0](bugs/clients/hook-appends-after-a-temporary-file.md) (superseded)
- [A Java hook that appends under a lock stalls while another adds a temporary file](bugs/clients/hook-with-a-lock-stalls.md) (superseded)
- [One Java hook's last appends went unchecked while another added a temporary file](bugs/clients/hooks-race-past-the-check.md) (superseded)
- [Python stored a `map()` or a generator as an empty list in a large batch](bugs/clients/iterators-stored-empty.md)
- [The Java client's exit check blocked a hook's join, and halted a hook in its catch](bugs/clients/java-hooks-joined-and-halted.md) (superseded)
- [K6: Queued batches were dropped without a word when a client or its process ended](bugs/clients/k6-writers-left-open.md)
- [K11: some values were treated differently by the way in](bugs/clients/k11-values-by-way-in.md)
- [K102: The Kafka sink stored a new topic's records twice while a broker gave the old id](bugs/clients/k102-kafka-old-topic-id.md)
- [K103: The Kafka sink skipped records that reused offsets after an unclean leader election](bugs/clients/k103-kafka-unclean-election.md)
- [K104, X38, X49: A Kafka reset stored no refused record, and JSON with a schema changed values](bugs/clients/k104-kafka-resets-and-declared-json.md)
- [K106: A Spark query whose checkpoint folder was deleted stored its input again](bugs/clients/k106-spark-deleted-folder.md)
- [An append to a closed writer in an asynchronous stage was lost with exit 0 (K111)](bugs/clients/k111-refusal-in-a-stage.md)
- [A failure that only ended a Java thread lost its rows with exit 0 (K112)](bugs/clients/k112-failure-ends-a-java-thread.md)
- [Exits with 0, and changed values, that a library may not see (K112, K113, X39, X40, X50; partly open)](bugs/clients/k112-k113-losses-that-no-library-sees.md)
- [A client ran unwarned in a JVM that can lose a local variable (K117)](bugs/clients/k117-unwarned-jvm.md)
- [The Java client's threads never ended (K126)](bugs/clients/k126-threads-never-end.md)
- [K130: a call that a live node lost waited for ever](bugs/clients/k130-a-lost-call-waits-for-ever.md)
- [A shutdown hook that appended under a callback's lock stalled, and exited 1 (K140)](bugs/clients/k140-hook-under-a-stages-lock.md)
- [K153: Spark's `once` inside `foreachBatch` used up a table's names](bugs/clients/k153-spark-once-in-epochs.md)
- [The shaded jars' zstd-jni could clash with a program's own (K155)](bugs/clients/k155-zstd-clash.md)
- [N14: After a signal interrupted Python's `append`, `flush()` returned early](bugs/clients/n14-flush-after-an-interrupted-append.md)
- [N23: A pandas Series of dicts stored 12:30 as midnight](bugs/clients/n23-series-of-dicts.md)
- [N24: With `on_rejected`, a Polars frame with an unknown column was set aside whole](bugs/clients/n24-polars-frame-set-aside-whole.md)
- [N36: an append with no rows was acknowledged, and its cursor was lost](bugs/clients/n36-rowless-append-drops-cursor.md)
- [N37: a cursor in unescaped UTF-8 was saved as other text](bugs/clients/n37-cursor-in-url.md)
- [N50: a large batch on a slow link was sent again without end](bugs/clients/n50-large-batch-on-a-slow-link.md)
- [N55: A scan did not carry on after an added column, or after six breaks](bugs/clients/n55-scan-does-not-carry-on.md)
- [N60: Cancelled scans went on retrying](bugs/clients/n60-cancelled-scans-retry.md)
- [N61: A count whose response was cut failed with `bad_request`](bugs/clients/n61-cut-count.md)
- [N62: a legal cursor got a bare 414](bugs/clients/n62-long-cursor-bare-414.md)
- [N64: A large frame of booleans was not divided, and failed its stream](bugs/clients/n64-frames-of-booleans.md)
- [N66: A row that `addRow` threw on stayed in part](bugs/clients/n66-half-a-row.md)
- [N67: A job on `ProcessPoolExecutor` exited 0 without its rows](bugs/clients/n67-process-pool-executor.md)
- [N69: A large whole double got other digits in a decimal column](bugs/clients/n69-double-into-decimal.md)
- [N70: Uuids of wrong lengths that added up were accepted, and shifted their neighbours](bugs/clients/n70-uuid-lengths.md)
- [N72: A resumed scan of a wide table gave rows twice, with a clean end](bugs/clients/n72-resumed-scan-goes-back.md)
- [N73: Peeking at a Java scan made `readAll()` skip a batch](bugs/clients/n73-peek-skips-a-batch.md)
- [N74: A scan that carried on succeeded with the rows of a new table of the same name](bugs/clients/n74-scan-moves-to-a-new-table.md)
- [N113: With a transform that renames topics, a rebalance made the Kafka sink skip records](bugs/clients/n113-kafka-stale-retry.md)
- [N114: After a rebalance, the Kafka sink committed offsets of records that it had not stored](bugs/clients/n114-kafka-stale-offsets.md)
- [N115: After a restore, the Kafka sink left a hole that no reset could fill](bugs/clients/n115-kafka-hole-after-a-restore.md)
- [N116: On Flink 1.20.2, a bounded job finished without the rows that followed a savepoint](bugs/clients/n116-flink-drops-the-end.md)
- [N117: After one Flink run with `allow-rewind`, an older savepoint doubled rows without it](bugs/clients/n117-flink-rewind-guard.md)
- [N118: After a column was dropped and added again, Flink stored new rows with null in it](bugs/clients/n118-flink-readded-column.md)
- [N119: The Kafka sink stored JSON's Base64 undecoded, and long numbers with other digits](bugs/clients/n119-kafka-json-values.md)
- [N120 and N221: After a drop or a rename, the Kafka sink refused good records](bugs/clients/n120-n221-kafka-former-names.md)
- [N121: With Spark's Kryo serializer, every write failed](bugs/clients/n121-spark-kryo.md)
- [N122: On Flink 1.20.0, the sink failed at its first commit](bugs/clients/n122-flink-1-20-0.md)
- [N123: A Python transaction that was abandoned during `append` committed its cursor without its rows](bugs/clients/n123-abandoned-transaction-commits.md)
- [N124: A transaction took rows that were pandas Series apart](bugs/clients/n124-series-rows-in-a-transaction.md)
- [A shell job's commit went by the newest column names (N125)](bugs/clients/n125-shell-commit-forgets-its-names.md)
- [A shell follower that obeyed `rows_replaced` counted a day twice (N127)](bugs/clients/n127-follower-misses-a-replacement.md)
- [A new Java writer stored a `RowBatch` by the names of before its opening (N128)](bugs/clients/n128-batch-in-a-former-schema.md)
- [The Java batch that brought a column lost the digits of a widened one (N130)](bugs/clients/n130-gained-column-rounds-earlier-rows.md)
- [Python typed a gained column by the first rows of an append (N131)](bugs/clients/n131-type-from-the-first-rows.md)
- [N135: A backlog of a million nearly empty rows hung a Python stream](bugs/clients/n135-stranded-batches.md)
- [N222: Two Kafka records whose new fields clashed took 500 good ones with them](bugs/clients/n222-kafka-clashing-fields.md)
- [N223: One Kafka record with a field `user.id` beside a struct `user` failed the task for good](bugs/clients/n223-kafka-dotted-field.md)
- [N224: An `on_rejected` that raised `StopIteration` made a transaction commit without its rows](bugs/clients/n224-stop-iteration-ends-an-append.md)
- [N226: One Spark write stored one column in two](bugs/clients/n226-spark-split-write.md)
- [A named range index was dropped by a table that gains columns (N228)](bugs/clients/n228-range-index-is-not-gained.md)
- [N231: With the manual's settings, records of aborted Kafka transactions became rows](bugs/clients/n231-kafka-aborted-records.md)
- [One row with clashing fields had every row with a new column set aside (N232)](bugs/clients/n232-one-clash-sets-all-aside.md)
- [N233: A running Flink job failed for good when a column was renamed](bugs/clients/n233-engines-and-renames.md)
- [N234: A Kafka task that started while its brokers were away stayed failed](bugs/clients/n234-kafka-brokers-away.md)
- [Arrow's `00501` became 501 in Python and over HTTP (N235)](bugs/clients/n235-arrow-text-loses-its-zeros.md)
- [N261: A Python client got `bad_request` if its token arrived while it dialled](bugs/clients/n261-dial-as-a-token-arrives.md)
- [N273: A signal handler's `StopIteration` made a transaction drop one row](bugs/clients/n273-stop-iteration-drops-a-row.md)
- [N274: A Series row with categorical labels was still taken apart](bugs/clients/n274-series-with-categorical-labels.md)
- [N285: On a node of 0.3, a new client fails changes of different rules that race](bugs/clients/n285-rule-races-on-old-nodes.md)
- [N301: With `auto.offset.reset=latest`, the Kafka sink skipped its first records](bugs/clients/n301-kafka-latest.md)
- [N302: The Kafka sink missed an unclean election if a marker had its last record's offset](bugs/clients/n302-kafka-election-behind-a-marker.md)
- [N303: The Kafka sink discarded the values of a column that took a dropped column's name](bugs/clients/n303-kafka-readded-column.md)
- [N304: Flink 2.2's batch jobs were refused if a checkpoint interval was set](bugs/clients/n304-flink-batch-refused.md)
- [N305: One Kafka partition without a leader stopped a task's others](bugs/clients/n305-kafka-leaderless-partition.md)
- [N306: Upgrading the Kafka sink brought a dropped table back](bugs/clients/n306-kafka-dropped-table-returns.md)
- [N307, N308: The Kafka sink mixed up similar names, and refused one number under two names](bugs/clients/n307-n308-kafka-two-names.md)
- [N309: Running jobs missed a widening after a drop, and a Flink job of 0.3 failed on the new jar](bugs/clients/n309-engines-widening-and-new-jar.md)
- [A shell commit ignored a folder under a column's new name (N322)](bugs/clients/n322-folder-newer-than-the-handle.md)
- [Numbers gained a string column (N324)](bugs/clients/n324-numbers-gain-text.md)
- [A noted pandas index was dropped after a change to the table (N325)](bugs/clients/n325-noted-index-after-a-change.md)
- [Reading ahead stored a counter's last value in every row (N326)](bugs/clients/n326-read-ahead-shares-values.md)
- [The Java client kept the results of finished stages (N327)](bugs/clients/n327-finished-stages-are-kept.md)
- [A fenced Java writer could still exit 0 (N328)](bugs/clients/n328-fenced-stages-exit-well.md)
- [A shutdown hook's close returned before earlier callbacks had run (N329)](bugs/clients/n329-hooks-close-overtakes-stages.md)
- [N331: A handler's `StopIteration` still dropped one row](bugs/clients/n331-generators-do-not-guard-every-jump.md)
- [N332: A handler's `StopIteration` left parts out of a commit, and cut lists short](bugs/clients/n332-stop-iteration-elsewhere.md)
- [N336: A Series row whose labels are not all text was set aside cell by cell](bugs/clients/n336-series-with-other-labels.md)
- [N341: A running Kafka task still fills the renamed column after another takes its name](bugs/clients/n341-kafka-name-taken-after-a-rename.md)
- [N342: A clean election undoes an operator's skip in the Kafka sink](bugs/clients/n342-kafka-clean-election-undoes-a-skip.md)
- [N343: With `auto.offset.reset=latest`, the Kafka sink skips a remade topic's first records](bugs/clients/n343-kafka-latest-with-a-remade-topic.md)
- [N344: The Flink sink calls a job's row function twice for one record](bugs/clients/n344-flink-row-function-runs-twice.md)
- [N345: The Kafka sink refuses nested bytes under both names of a renamed column](bugs/clients/n345-kafka-both-names-with-nested-bytes.md)
- [N353: The repeat of a stored shell commit was refused](bugs/clients/n353-guard-refuses-a-repeat.md)
- [A decimal or a large long beside an infinity gained a string column (N354)](bugs/clients/n354-infinity-makes-text.md)
- [A shutdown hook's close sometimes returned before earlier callbacks had run (N355)](bugs/clients/n355-close-gives-up-on-a-passing-lock.md)
- [Python refused sound rows that brought a column, if another was required (N381)](bugs/clients/n381-gain-beside-a-required-column.md)
- [N382: The Kafka sink stored only the first JSON line of a record](bugs/clients/n382-kafka-several-json-lines.md)
- [N383: The Kafka sink stored JSON's -0.0 as 0.0](bugs/clients/n383-kafka-negative-zero.md)
- [N385: After a restore, the Kafka sink went on without records that compaction had removed](bugs/clients/n385-kafka-restore-on-a-compacted-topic.md)
- [N390: Behind a transform, the Kafka sink stored JSON numbers with other digits](bugs/clients/n390-kafka-transforms-change-numbers.md)
- [N431: Spark's and Flink SQL's text `00501` went into a `long` as 501](bugs/clients/n431-engines-text-loses-its-zeros.md)
- [Three small faults of the Python client (N441 to N443)](bugs/clients/n441-n443-small-python-faults.md)
- [N501: A converter setting that Connect ignores turned nulls into defaults](bugs/clients/n501-kafka-ignored-converter-setting.md)
- [N502: The Kafka sink refused good records behind a transform](bugs/clients/n502-kafka-good-defaults-refused.md)
- [N503: A restore lost rows that a reset had stored in gaps, and the Kafka sink ran on](bugs/clients/n503-kafka-restore-reopens-gaps.md)
- [N504: A reset does not store dead letters that a transform refused](bugs/clients/n504-kafka-dead-letters-of-transforms.md)
- [N505: After a restore, the Kafka sink stored records that an operator had skipped](bugs/clients/n505-kafka-restore-undoes-a-skip.md)
- [Polars frames that travel row by row were refused whole (N511)](bugs/clients/n511-row-by-row-frames-refused.md)
- [N512: A failure that only ended some kinds of worker gave exit 0](bugs/clients/n512-more-workers-end-unheard.md)
- [N513: A job that read its error in a pool's callback exited with 1](bugs/clients/n513-read-in-a-pools-callback.md)
- [N531: An error that was still leaving its worker counted as heard](bugs/clients/n531-an-error-on-its-way-counted-as-heard.md)
- [N561: A frame with two new columns of one name was stored without the first](bugs/clients/n561-frame-loses-a-repeated-column.md)
- [N563: The Kafka sink changed values that a JSON schema's type could not hold](bugs/clients/n563-kafka-declared-values-change.md)
- [N566: A pandas Series of dicts was stored without its named index](bugs/clients/n566-series-loses-its-named-index.md)
- [N567: Under `auto.offset.reset=latest`, the Kafka sink skipped its backlog once retention overtook it](bugs/clients/n567-kafka-latest-after-retention.md)
- [N611: Spark's `once` skipped a new query's batches after its checkpoint folder was deleted](bugs/clients/n611-spark-once-after-a-deleted-folder.md)
- [N612: Spark's `once` succeeded on a half-restored table that lacked the rows](bugs/clients/n612-spark-once-on-a-half-restored-table.md)
- [N613: A reset doubled rows on a Kafka mirror whose offsets had been set by hand](bugs/clients/n613-kafka-reset-on-a-mirror.md)
- [N614: Under `auto.offset.reset=latest`, the reset that the Kafka sink advised filled no gap](bugs/clients/n614-kafka-reset-under-latest.md)
- [N615: The Kafka sink takes an offset that was set before a restore for the operator's answer to it](bugs/clients/n615-kafka-offset-set-before-a-restore.md)
- [N621: Old times in a Polars frame moved by up to 30 s](bugs/clients/n621-polars-times-lose-an-offsets-seconds.md)
- [N644: Python's `flush()` could return before the last batch's future was done](bugs/clients/n644-flush-outran-the-last-future.md)
- [N671, N679: The fix of N566 refused Series of complete dicts](bugs/clients/n671-series-with-a-derived-index-is-refused.md)
- [N672: A Java thread that closed its writer in `finally` still gave exit 0](bugs/clients/n672-java-thread-with-finally-exits-0.md)
- [N673, N795: The JVM's exit overtook a thread that a stream's failure was ending](bugs/clients/n673-the-exit-overtakes-a-dying-thread.md)
- [N678: A failure that only ended a callback of asyncio's loop gave exit 0](bugs/clients/n678-loop-callback-exits-0.md)
- [N691: Behind `Flatten` or `InsertField`, the Kafka sink stored a null as its field's default](bugs/clients/n691-kafka-transforms-put-defaults-in.md)
- [N692: Spark's `once` still skipped a new query's batches from another thread, or if the id followed a digit](bugs/clients/n692-spark-once-from-a-thread.md)
- [N693: A reset on a Kafka mirror doubles the rows of a partition or table that has had no record there](bugs/clients/n693-kafka-reset-on-a-quiet-mirror.md)
- [N701: The Kafka sink stored -0.0 as 0.0 in a declared map whose keys are not strings](bugs/clients/n701-kafka-negative-zero-in-pairs.md)
- [N721: Behind `TimestampConverter`, or inside a null struct, the Kafka sink stored a null as its default](bugs/clients/n721-kafka-null-behind-timestampconverter.md)
- [N722, N723, N791: Behind a rename, the Kafka sink turned a real 0 into null, or stopped a task that 0.3.0 ran](bugs/clients/n722-kafka-rename-onto-a-used-name.md)
- [N724, N793: A Spark query with a date for `once` could not run again](bugs/clients/n724-spark-dated-once-refused.md)
- [N725, N752: Spark's `once` skipped a new query's batches from a pool, and under Spark Connect](bugs/clients/n725-spark-once-of-a-join-from-a-pool.md)
- [N726, N727: A Java thread that died of a future's error gave exit 0](bugs/clients/n726-java-thread-that-reads-a-future-exits-0.md)
- [N728, N792: A Series' text labels were refused, and its text times became null](bugs/clients/n728-series-labels-and-text-times.md)
- [N751, N754, N755: Three kinds of Kafka JSON passed the sink's checks, and were stored changed](bugs/clients/n751-kafka-json-that-passed-unchecked.md)
- [N756, N757, N834, N892: Older releases of pandas and Polars lost values](bugs/clients/n756-n757-older-pandas-and-polars.md)
- [N821, N753: With `consumer.enable.auto.commit=true`, the Kafka sink lost rows in a kill](bugs/clients/n821-kafka-automatic-commits.md)
- [N822: After a restore to before an unclean election, the Kafka sink missed the records that had reused offsets](bugs/clients/n822-kafka-restore-to-before-an-election.md)
- [N833: Any reopening of a stream excused a Python worker's loss](bugs/clients/n833-any-reopening-excused-a-python-worker.md)
- [N861: Spark's `once` skipped batches after a checkpoint folder was put back](bugs/clients/n861-spark-once-after-a-folder-is-put-back.md)
- [N871: The Kafka sink refused raw text that looked like JSON with a schema](bugs/clients/n871-kafka-raw-text-refused.md)
- [N872: A Kafka number with a leading zero was stored as invalid JSON text, and could make no column](bugs/clients/n872-kafka-leading-zero-in-json-text.md)
- [N873: After a restore to before a move to a Kafka mirror, the advised reset doubled every earlier row](bugs/clients/n873-kafka-restore-to-before-a-mirror.md)
- [N874: After a restore and a clean broker restart, the Kafka task failed on a record that was skipped long before](bugs/clients/n874-kafka-restore-rereads-a-skipped-record.md)
- [N875: A reset doubled rows on a Kafka mirror that renames the topic, and does after a move back](bugs/clients/n875-kafka-reset-on-a-renamed-mirror.md)
- [N876: A Kafka worker that was killed while it refilled a restored table lost the records that had reused offsets](bugs/clients/n876-kafka-kill-in-the-refill.md)
- [N891, N895: Spark's `once` took an idle query for the writer](bugs/clients/n891-spark-once-beside-an-idle-query.md)
- [N896: Spark's `once` took the query that made a lookup for the writer](bugs/clients/n896-spark-once-with-a-lookup-from-another-query.md)
- [N897: A Spark query that got past an equal first batch could not replay its own](bugs/clients/n897-spark-replay-refused-after-an-equal-first-batch.md)
- [N911, N913: Spark's `once` takes another busy query for the writer, and refuses a rightful repeat (open)](bugs/clients/n911-spark-once-beside-a-busy-query.md)
- [NaN in a pandas Series of dicts was no longer null](bugs/clients/nan-in-a-series-of-dicts.md)
- [NaN inside a cell of a pandas frame was not null](bugs/clients/nan-inside-a-frames-cell.md)
- [Python could not append a batch whose lists of structs with a uuid were all null](bugs/clients/null-lists-of-uuids.md)
- [One argument that JSON could not spell hung a Python client for good](bugs/clients/numpy-integer-hangs-the-client.md)
- [A stream that was open while its float became a double kept rounding](bugs/clients/open-stream-rounds-a-widened-float.md)
- [A pandas column of fixed-width bytes was cut at each value's first zero](bugs/clients/pandas-bytes-cut-at-zero.md)
- [`to_pandas()` failed on a list of uuids](bugs/clients/pandas-fails-on-lists-of-uuids.md)
- [Large ids in a pandas frame's named index were rounded when one was missing](bugs/clients/pandas-index-rounds-ids.md)
- [Python's `add_column` raised `TypeError` when a rival got in first](bugs/clients/python-type-names-in-a-race.md)
- [Python stored null for a pandas index that came in an Arrow table](bugs/clients/range-index-in-an-arrow-table.md)
- [A Python reader that had raised ended cleanly when it was read on](bugs/clients/reader-ends-cleanly-after-an-error.md)
- [An append that was refused in a callback lost its rows with exit 0](bugs/clients/refused-append-only-logged.md)
- [Refusing `routes` could end a node's own feed of routes](bugs/clients/refused-routes-end-the-feed.md)
- [A relay gave an owner up for good](bugs/clients/relay-gave-an-owner-up-for-good.md)
- [A `MultiDict` kept only the last value of a repeated key](bugs/clients/repeated-keys-in-a-mapping.md)
- [A Java job that timed out and resumed was told that its rows might be lost](bugs/clients/resume-after-a-deadline.md)
- [A small frame put sparse times into a `long`](bugs/clients/small-frame-of-sparse-times.md)
- [A PySpark job that left its stream open succeeded without its rows](bugs/clients/spark-task-drops-its-rows.md)
- [A Java stage on `whenReady()`, or of two futures, hid a writer's failure](bugs/clients/stages-that-hid-a-failure.md) (superseded)
- [A stranger with other tokens, at a dead node's address, ended open writers](bugs/clients/strangers-401-ends-writers.md)
- [The Kafka sink's cursor passed a record that had stopped the task](bugs/clients/the-sink-passed-a-record-that-stopped-it.md)
- [Python would misread lists if a file's columns came in unequal chunks](bugs/clients/unequal-chunks-shift-lists.md)
- [A wait for the first exception made a job exit 0 without its rows](bugs/clients/wait-hides-a-failed-stream.md)
- [X7: a Python job that called `exec` lost its queued rows](bugs/clients/x7-exec-dropped-queued-rows.md)
- [`convert_rows` dropped the nanoseconds of Arrow times (X14)](bugs/clients/x14-conversion-drops-nanoseconds.md)

### The command line and loading files

- [`--like --decimal-mark comma` made a long of a column of addresses](bugs/loading/addresses-taken-for-numbers.md)
- [An Arrow stream that was cut between two messages loaded in part](bugs/loading/arrow-stream-cut-between-messages.md)
- [`append -` crashed when standard input was closed](bugs/loading/closed-standard-input.md)
- [Ctrl-C on a pipeline stored half a line of CSV as a row](bugs/loading/ctrl-c-stores-half-a-line.md)
- [`00501` became 501, since Parquet's null type was read as its storage](bugs/loading/declared-types-misread.md)
- [A data set's description had Parquet files refused as an Iceberg table's](bugs/loading/description-taken-for-iceberg.md)
- [`transaction commit --replace` with an empty file removed the day](bugs/loading/empty-input-empties-a-day.md)
- [Escaping the dots in Parquet's names changed exports, and made PyIceberg read nulls](bugs/loading/escaped-dots-went-too-far.md)
- [PyIceberg's `in` missed a file in which a float column was all zeros](bugs/loading/file-of-zeros.md)
- [A folder's name replaced a file's own nulls, even from above the working folder](bugs/loading/folder-replaces-nulls.md)
- [The fixes for wrong loads refused five kinds of sound input](bugs/loading/good-inputs-refused.md)
- [A gzip file that was cut to no bytes loaded as no rows](bugs/loading/gzip-cut-to-nothing.md)
- [Half a line from a producer that died was stored as a row](bugs/loading/half-a-piped-line.md)
- [An Arrow append by HTTP stored null for a pandas index](bugs/loading/http-arrow-drops-a-range-index.md)
- [Arrow or Parquet files that were joined loaded in part](bugs/loading/joined-files-load-in-part.md)
- [Smaller faults of loading, from a tester's leads](bugs/loading/loading-leads.md)
- [N15: a file that changed during `append` lost and doubled rows](bugs/loading/n15-file-changed-during-load.md)
- [N16: a gzip file that was damaged between members loaded in part](bugs/loading/n16-gzip-cut-between-members.md)
- [N17: a load stored every row, failed without saying so, and its retry doubled them](bugs/loading/n17-load-ends-without-resume-line.md)
- [N18: globs loaded `_temporary`, or skipped folders in silence](bugs/loading/n18-glob-wrong-files.md)
- [N19: links in a folder lost rows, or their `dt=` values](bugs/loading/n19-folder-links-lose-rows.md)
- [N20: a Delta or Iceberg table's files were loaded, deleted rows too](bugs/loading/n20-lake-table-files-loaded.md)
- [N21: a very large row passed the check, so its file was stored in part](bugs/loading/n21-oversized-row-loads-in-part.md)
- [N22: a pandas range that was not the first level of its index loaded as nulls](bugs/loading/n22-pandas-second-range-level-lost.md)
- [N33: a failed command exited 0 when its output's pipe closed](bugs/loading/n33-closed-pipe-exits-0.md)
- [N38: `--like` took a comma before milliseconds for a zone, and `1e21` for text](bugs/loading/n38-like-picks-wrong-type.md)
- [N44: `append` ran out of memory on a Parquet file whose large values lay together](bugs/loading/n44-parquet-clustered-values-oom.md)
- [N68: two stray quotes in a TSV swallowed the rows between them](bugs/loading/n68-tsv-quotes-swallow-rows.md)
- [N71: SIGTERM ended a piped load with rows stored and nothing said](bugs/loading/n71-piped-load-stops-in-silence.md)
- [A file and its gzipped copy were both loaded (N126)](bugs/loading/n126-gzipped-copy-loads-twice.md)
- [A folder under a column's former name loaded nulls (N129)](bugs/loading/n129-folder-of-a-renamed-column.md)
- [A load of several files gained a `double`, and rounded ids (N132)](bugs/loading/n132-gained-column-rounds-ids.md)
- [A column from a JSON file rounded exact amounts (N133)](bugs/loading/n133-gained-json-column-rounds-amounts.md)
- [One file without values made a gained column a `string` (N134)](bugs/loading/n134-empty-part-makes-text.md)
- [Two hard links to one file were both loaded (N227)](bugs/loading/n227-hard-link-loads-twice.md)
- [pandas' default JSON gained a struct with a field for each row (N229)](bugs/loading/n229-pandas-json-gains-structs.md)
- [A row whose only values were `{}` got 200 and was not stored (N230)](bugs/loading/n230-empty-object-stores-nothing.md)
- [A symbolic link hid a gzipped copy (N323)](bugs/loading/n323-link-hides-a-copy.md)
- [A load said that it kept `00501` as text, and stored 501 (N384)](bugs/loading/n384-false-note-of-text.md)
- [A commit went ahead without a failed last task's part (N386)](bugs/loading/n386-blank-last-part.md)
- [An empty file argument loaded the whole working folder (N387)](bugs/loading/n387-empty-path.md)
- [A CSV file with a header such as `country,2023` had no say in gained columns (N388)](bugs/loading/n388-header-of-years.md)
- [A numbered copy loaded twice once its folder was gzipped (N389)](bugs/loading/n389-gzipped-numbered-copy.md)
- [A CSV file without a header lost its first row (N514)](bugs/loading/n514-first-row-taken-for-a-header.md)
- [Two numbered files without rows were refused as copies (N515)](bugs/loading/n515-empty-files-taken-for-copies.md)
- [N562, N677: A tab-separated file of one text column was stored with its index in each value](bugs/loading/n562-one-column-tsv-keeps-its-index.md)
- [N564: A load left out a pandas index of ids (partly open)](bugs/loading/n564-pandas-index-of-ids-is-dropped.md)
- [N565: With `--date-order`, a CSV file without a header lost its first row](bugs/loading/n565-headerless-csv-with-date-order.md)
- [N674, N675, N893: A header of months was refused, and more first rows were lost](bugs/loading/n674-n675-months-and-first-rows.md)
- [N676: A pandas index of ids was still lost in three ways](bugs/loading/n676-index-of-ids-is-still-lost.md)
- [N831: Spark's default CSV loaded with its backslashes doubled](bugs/loading/n831-sparks-backslashes.md)
- [N832, N894: A pandas Series in JSON was stored as one row, with a column for each label](bugs/loading/n832-series-in-json-becomes-columns.md)
- [N912: `table create --like` takes a first row with other signs for a header (open)](bugs/loading/n912-a-first-row-with-other-signs.md)
- [A null struct or map given as a pyarrow scalar was stored as a value](bugs/loading/null-arrow-struct.md)
- [Python mishandled three rarer layouts of Arrow](bugs/loading/rare-arrow-layouts.md)
- [A folder's stray copies were loaded beside their files](bugs/loading/stray-copies-in-a-folder.md)
- [Five ways in which unusual files changed values, with exit 0](bugs/loading/text-files-change-values.md)
- [A column of an unknown type was loaded as bare bytes](bugs/loading/unknown-types-as-bare-bytes.md)
- [X9: loads left out rows of empty cells and hidden names without a word](bugs/loading/x9-rows-left-out-in-silence.md)

### The node's port, threads and monitoring

- [A node with an absolute name refused its own certificate](bugs/server/absolute-name-refuses-its-certificate.md)
- [A node started under a port that cannot exist](bugs/server/advertised-port-out-of-range.md)
- [Log writes waited in the queue of scans' reads](bugs/server/appends-queue-behind-scans.md)
- [A stream's asks were granted backwards, and it stood still for 30 s](bugs/server/asks-granted-backwards.md)
- [A JSON call full of rows ended a small node](bugs/server/base64-rows-end-a-small-node.md)
- [An `Error` in a step that nobody waited for vanished, and its work hung](bugs/server/errors-vanish-in-futures.md)
- [A version that expired during a request was taken for damage](bugs/server/expired-version-taken-for-damage.md)
- [A log that could not be trimmed, and maintenance that always failed, showed as healthy](bugs/server/failing-upkeep-looks-healthy.md)
- [A forwarded request with many appends to one stream had no deadline](bugs/server/forwarded-appends-have-no-deadline.md)
- [A frozen node's one very large reply left no room for another](bugs/server/frozen-peer-holds-a-large-reply.md)
- [One request with a huge text ended a small node](bugs/server/huge-text-ends-a-small-node.md)
- [A cache disk that hung stopped packs, large appends and merges](bugs/server/hung-cache-disk.md)
- [A JSON batch of too many rows was refused only after it had been built](bugs/server/json-over-the-limit-is-refused-slowly.md)
- [K14: the JDK's optimizing compiler turned a local variable into null](bugs/server/k14-compiler-loses-a-local.md)
- [K14, K15: two failures that never came back](bugs/server/k14-k15-failures-that-never-came-back.md) (superseded in part)
- [K25: a node kept the schemas of tables that were long gone](bugs/server/k25-slow-leak.md)
- [K26: idle connections' stream bindings filled a node's heap](bugs/server/k26-bindings-fill-the-heap.md)
- [K121, K27: a client that pinged held its credit for good, and starved every table](bugs/server/k27-credit-held-by-pings.md)
- [K32: a WebSocket that broke the rules was closed without a word, and text was ignored](bugs/server/k32-websocket-closed-without-a-word.md)
- [A node that froze between two tries could store a post twice](bugs/server/k105-a-frozen-node-posted-twice.md)
- [K120: signed URLs and requests outlive their token](bugs/server/k120-signatures-outlive-a-token.md)
- [K124: a large log, or many connections, ended a small node](bugs/server/k124-memory-that-nothing-bounds.md)
- [K155: a node took an expired certificate, and half a tokens file](bugs/server/k155-expired-certificates-and-half-written-tokens.md)
- [A long sweep was reported as stalled](bugs/server/long-sweep-looks-stalled.md)
- [A bucket that no node could use went unreported](bugs/server/lost-bucket-looks-healthy.md)
- [A node with the wrong certificate or `node` token looked healthy, and gave good tokens a 401](bugs/server/misfit-node-looks-healthy.md)
- [N25: a receipt let an admin of any namespace read another namespace's rows](bugs/server/n25-receipt-read-across-namespaces.md)
- [N26: four small requests from a read token ran a node out of memory](bugs/server/n26-large-replies.md)
- [N39: the row counters counted repeats, and rows in no base table](bugs/server/n39-row-counters.md)
- [N43: a node could not start on a full disk, or stayed up without serving](bugs/server/n43-no-start-on-a-full-disk.md)
- [N52: creating a deep, wide table had its node counted as dead](bugs/server/n52-deep-schema-stalls-the-node.md)
- [N59: a large call frame was overtaken by the frames behind it](bugs/server/n59-socket-calls-out-of-order.md)
- [N63: one call with cut-off Base64 failed its whole request](bugs/server/n63-bad-base64.md)
- [N103: The disk cache served another pack's rows](bugs/server/n103-cache-serves-another-pack.md)
- [N110: A removed token kept the requests that it had begun](bugs/server/n110-removed-token-keeps-its-requests.md)
- [N153: A node that started on a hung disk hung too](bugs/server/n153-no-start-on-a-hung-disk.md)
- [One wrong `Date` from the store made a post's key expire at once](bugs/server/n171-a-wrong-date-expired-keys.md)
- [Every post failed on a table with a large field id (N208)](bugs/server/n208-large-field-ids-fail-posts.md)
- [Commits, parts and appends over HTTP took an Arrow stream that was cut short (N225)](bugs/server/n225-cut-arrow-stream-commits.md)
- [N247: A bad `tls-ca` file was said to be ignored, but made a node refuse clients](bugs/server/n247-bad-ca-file-refuses-clients.md)
- [N248: With a `url-life` of over seven days, the store refused every signed URL](bugs/server/n248-long-url-life.md)
- [An empty Arrow body committed, and replaced rows with none (N321)](bugs/server/n321-empty-arrow-body-commits.md)
- [N334: A chain with an expired authority was taken up](bugs/server/n334-expired-intermediate.md)
- [N335: A tokens file that stalled twice admitted the beginning of a token](bugs/server/n335-tokens-file-stops-twice.md)
- [N361: A refused replacement decided how the next one's rows were read](bugs/server/n361-a-refused-replacement-was-reused.md)
- [N365: One post was still stored twice when its copy came late](bugs/server/n365-a-late-copy-outlived-its-key.md)
- [N483: During an upgrade, a replacement's repeat was told that it was not stored](bugs/server/n483-releases-named-a-part-differently.md)
- [N541 and N585: Going back to an earlier tokens file was refused, so its revocations had no effect](bugs/server/n541-an-earlier-tokens-file-was-refused.md)
- [N544: A stored Arrow request got `bad_rows` when it was repeated](bugs/server/n544-a-stored-arrow-request-was-refused.md)
- [N546: A commit of over 8 MiB over HTTP did not reach Iceberg readers at once](bugs/server/n546-a-large-http-commit-waited-for-a-merge.md)
- [N662: A repeat that waited for its table's definition could outlive its key](bugs/server/n662-a-post-was-dated-late.md)
- [N664: New posts got 410 if one bucket's clock was minutes ahead](bugs/server/n664-a-fast-bucket-refused-new-posts.md)
- [N665: A large commit over HTTP got no reply while its table could not merge](bugs/server/n665-a-stored-commit-got-no-reply.md)
- [N712: A node with a fast clock stored a held-up post a second time](bugs/server/n712-a-fast-clock-doubled-a-late-post.md)
- [N794: One `Date` that was far behind got a node's posts refused](bugs/server/n794-one-date-far-behind-refused-posts.md)
- [N845: A drop ignored its `dry_run`, and a replacement its second filter](bugs/server/n845-ignored-input-removed-rows.md)
- [N852: A new owner that had not heard of level 4 stopped its shard on a broken invariant](bugs/server/n852-a-new-owner-had-not-heard-of-the-level.md)
- [N853: After an accepted loss, a writer was told that its good rows were bad](bugs/server/n853-a-lost-schema-made-good-rows-bad.md)
- [N901, N902: Changes that took turns wedged a table, and held up its namesake](bugs/server/n901-changes-that-took-turns-wedged-a-table.md)
- [N903, N921: `apply-retention --overwrite` passed over a mistake that was still under way](bugs/server/n903-apply-retention-passed-over-a-mistake-under-way.md)
- [`sweep-interval=999999d` kept a node from serving](bugs/server/never-as-a-duration.md)
- [K148: posts that raced for one key each added their columns](bugs/server/racing-posts-add-columns.md)
- [A post's repeat was judged in the wrong schema, and refused posts added columns](bugs/server/repeats-of-a-post-across-a-change.md)
- [Small appends could starve a large one for ever](bugs/server/small-asks-starve-a-large-one.md)
- [`status TABLE` said `healthy` while that table's merge had stalled](bugs/server/stalled-table-is-healthy.md)
- [A starting node refused catalog requests in Tidewater's own form](bugs/server/starting-node-catalog-error.md)
- [`status` said `healthy` while a large batch could not be stored](bugs/server/stuck-large-batch-is-healthy.md)
- [With every node down, no example alert paged](bugs/server/total-outage-pages-nobody.md)
- [A node that nobody could reach was ready and healthy, and inherited shards](bugs/server/unreachable-node-looks-healthy.md)
- [Unread replies held up every other large reply of their token](bugs/server/unread-replies-hold-up-the-token.md)
- [A node closed the connection after an unreadable request, and did not say so](bugs/server/unreadable-request-closes-unannounced.md)

### Backups, restores and lost objects

- [What still got past an accepted loss: a sleeper's clock, and a table without a trace](bugs/repair/a-fence-for-sleepers-without-timing.md)
- [A repeated restore of one table succeeded though the table had changed](bugs/repair/a-repeated-restore-passed-a-changed-table.md)
- [A table's restore stored three versions that changed nothing](bugs/repair/a-restore-confirmed-default-rules.md)
- [A restored table told a true repeat to take a new key](bugs/repair/a-restored-tables-repeated-post.md)
- [A cluster that was wound back replaced its own backup](bugs/repair/a-wound-back-cluster-replaced-its-backup.md)
- [`accept-loss` left lost positions free, and a former owner wrote there](bugs/repair/accept-loss-left-positions-free.md)
- [`accept-loss` named no job that was ahead of its input](bugs/repair/accept-loss-named-no-jobs.md)
- [An old node's deletion could follow an accepted loss](bugs/repair/an-old-node-deletes-without-a-fate.md)
- [A paused node took `accept-loss`'s bar for its own log object, and lost what it then acknowledged](bugs/repair/bar-passes-for-own-object.md)
- [A bucket that is added again after a restore can make a sound log look short](bugs/repair/bucket-added-again-after-a-restore.md) (superseded)
- [A call between shards outlived the history that made it](bugs/repair/calls-between-shards-were-not-fenced.md)
- [One damaged object stopped `accept-loss`](bugs/repair/damage-stops-accept-loss.md)
- [A backup exited with 0 though a dropped table's copies were damaged](bugs/repair/dropped-tables-copies-went-unchecked.md)
- [K1: an owner acknowledged appends into a bucket that was restored under it](bugs/repair/k1-writes-into-a-restored-bucket.md)
- [K2, K107: a log that loses its newest objects just as every node dies is served as healthy](bugs/repair/k2-a-loss-that-nothing-shows.md)
- [K3: after `accept-loss`, offsets counted rows that were given up](bugs/repair/k3-offsets-that-count-lost-rows.md)
- [K4: after `accept-loss` a writer that resumed as told stored rows twice](bugs/repair/k4-rows-that-offsets-forgot.md)
- [K5: trash that a lost part of a log had filed deleted files in use](bugs/repair/k5-trash-of-a-lost-part.md)
- [K7: a backup that was copied while nodes ran left every table unreadable, and was called healthy](bugs/repair/k7-torn-backups.md)
- [K116: A ticket without its origin succeeded without its rows](bugs/repair/k116-ticket-without-origin.md)
- [A restored table refused true repeats of posts](bugs/repair/k118-repeats-after-a-table-restore.md)
- [A backup that its logs outran never ended](bugs/repair/k141-a-backup-that-never-ended.md)
- [`accept-loss` did not replace a damaged old claim](bugs/repair/k143-damaged-old-claim.md)
- [A killed `accept-loss --restored`, finished without the flag, left old tickets valid](bugs/repair/killed-restore-finished-plainly.md) (superseded)
- [Late copies of requests undid an accepted loss](bugs/repair/late-copies-undid-an-accepted-loss.md)
- [A paused node's snapshot could land beyond a restored log](bugs/repair/late-snapshot-beyond-the-leap.md)
- [`table locations` and `manifest --store` read a log that was known to be short](bugs/repair/locations-of-a-short-log.md)
- [After a loss that only another shard showed, new rows vanished and a live file was deleted](bugs/repair/loss-that-only-another-shard-shows.md)
- [`accept-loss` said only that a table "keeps rows", though it lost most of them](bugs/repair/loss-told-as-kept-rows.md)
- [`accept-loss` did not mend a log that had lost an old claim](bugs/repair/lost-old-claim-unmended.md)
- [N3: a node on a copy deleted the original's live files in an added bucket](bugs/repair/n3-copy-deletes-from-added-bucket.md)
- [N4: a backup restored under another name was served, and then opened under neither name](bugs/repair/n4-copy-under-another-name.md)
- [N6: after a restore two writers held one token, and new rows were acknowledged and dropped](bugs/repair/n6-tokens-and-tickets-after-a-restore.md)
- [N9: `accept-loss` deleted two sound shards over one lost object of their parent](bugs/repair/n9-children-of-a-damaged-parent.md)
- [N10: `accept-loss` fenced nobody, so an overlooked node lost rows in every shard](bugs/repair/n10-accept-loss-fenced-nobody.md)
- [N11: a split shard's lost snapshot was not named, and `accept-loss` deleted its log and crashed](bugs/repair/n11-lost-snapshot-of-a-child.md)
- [A repeated restore reported an old result as new](bugs/repair/n136-second-restore-copied-nothing.md)
- [A table restore that was run again kept another backup's cursors](bugs/repair/n137-rerun-kept-another-backups-cursors.md)
- [After `accept-loss`, a backup deleted the only copy of the lost rows](bugs/repair/n138-backup-after-accept-loss.md)
- [A shortened log brought back a retention that had been turned off](bugs/repair/n139-old-retention-came-back.md)
- [After `accept-loss`, receipts had other columns than scans](bugs/repair/n140-old-columns-in-receipts.md)
- [A backup that ended during `restore --table` made it call the backup damaged](bugs/repair/n141-table-restore-overtaken.md)
- [A restore printed the start of a table that 0.2 wrote last as its position](bugs/repair/n142-restored-position-of-an-old-table.md)
- [After `restore --table`, writers brought back dropped and renamed columns](bugs/repair/n143-restored-table-forgot-former-names.md)
- [`restore --table` refused a table's own partitioning](bugs/repair/n144-restore-refused-own-partitioning.md)
- [`restore --table` filled someone's empty table](bugs/repair/n145-restore-took-over-an-empty-table.md)
- [A restore that fell back to an earlier version exited with 0](bugs/repair/n146-restore-hid-a-lost-version.md)
- [A backup exited with 0 though one of its copies was damaged](bugs/repair/n164-backup-keeps-a-damaged-copy.md)
- [A backup deleted its copy of a staged part that the cluster had lost](bugs/repair/n165-backup-left-out-a-staged-part.md)
- [`verify` called a half-restored table sound](bugs/repair/n170-verify-missed-a-killed-restore.md)
- [After `accept-loss`, a staging task stored its values in another column](bugs/repair/n241-schema-numbers-after-a-loss.md)
- [A second `accept-loss` did not name the holes that a killed one had found](bugs/repair/n242-rerun-hid-holes.md)
- [After a killed `accept-loss`, `verify` failed for good](bugs/repair/n243-killed-accept-loss-left-damage.md)
- [`accept-loss` wound back a sound shard](bugs/repair/n244-sound-shard-blamed.md)
- [`accept-loss` called a whole table gone](bugs/repair/n245-live-table-called-gone.md)
- [A restore that a backup overtook dropped a staged part](bugs/repair/n246-overtaken-restore-dropped-parts.md)
- [A backup of a busy table of many tablets runs out of memory](bugs/repair/n249-backup-of-many-tablets.md)
- [A restore took added buckets in the wrong order](bugs/repair/n250-swapped-buckets.md)
- [A restore that was resumed much later made its staged parts expire](bugs/repair/n251-resumed-restore-expired-parts.md)
- [N284: After `restore --table`, a part can be committed twice](bugs/repair/n284-table-restore-forgets-parts.md)
- [N311: A backup that was under way deleted the dropped table that was being restored](bugs/repair/n311-backup-under-way-deletes-a-table.md)
- [N312, N351, N352: After a loss that cut into a table's restore, jobs doubled or skipped their rows](bugs/repair/n312-loss-cuts-into-a-table-restore.md)
- [N313: A backup that overlapped a table's restore kept its rows without their offsets](bugs/repair/n313-backup-overlaps-a-table-restore.md)
- [N314: At level 3, a `restore --table` that had to start over refused its own table](bugs/repair/n314-table-restore-at-level-3.md)
- [N404: After `restore --yes`, the first receipts gave PyIceberg wrong rows](bugs/repair/n404-restored-files-under-later-columns.md)
- [N491: Of two dropped tables of one name, the older came back](bugs/repair/n491-gaps-in-the-new-witnesses.md)
- [N492: A split hid a loss that a node's disk had shown](bugs/repair/n492-split-hides-a-witnessed-loss.md)
- [N493: Release 0.3 could not read a backup of a cluster at level 3](bugs/repair/n493-backup-closes-the-way-back.md)
- [N495: A backup silently gave up a dropped table whose index part was lost](bugs/repair/n495-lost-index-of-a-dropped-table.md)
- [N581: An idle restored table kept an erasure's filter for ever](bugs/repair/n581-restored-table-keeps-a-filter.md)
- [N582: A dropped table kept other tables' erased rows in the backup](bugs/repair/n582-dropped-table-keeps-others-rows.md)
- [N583: A job's transaction named `restore-<uuid>` made its table look half restored](bugs/repair/n583-job-name-passes-for-a-restore.md)
- [N586: After its `runs/` entry was lost, a backup succeeded and restored only some tables](bugs/repair/n586-stale-notes-hide-tables.md)
- [N587: `accept-loss` silenced a node's disk about a loss that it had never named](bugs/repair/n587-accept-loss-silences-a-disk.md)
- [N643: a slow backup run deleted files of the last backup](bugs/repair/n643-a-superseded-run-passed-for-the-last.md)
- [N651: After a split shard's lost objects were put back, its quieter child stayed shut](bugs/repair/n651-put-back-parent-shuts-a-child.md)
- [N653: `restore --table` started over with another table of the same name](bugs/repair/n653-restore-starts-over-with-another-table.md)
- [N654: A backup deleted a dropped table's only copies if its part of the index was lost](bugs/repair/n654-lost-index-part-then-a-drop.md)
- [N711: After `accept-loss`, a disk that showed a lost split stopped its node at every start](bugs/repair/n711-lost-split-after-accept-loss.md)
- [N713: `restore --table --dropped N` did not start over, and called a whole backup damaged](bugs/repair/n713-a-dropped-tables-restore-does-not-start-over.md)
- [N771: `backup --keep-dropped 0s` left a dropped table's rows in the backup](bugs/repair/n771-live-table-brings-erased-rows.md)
- [N772: One backup with a wrong clock erased the dropped tables](bugs/repair/n772-wrong-clock-erases-dropped-tables.md)
- [N773: An overtaken run deleted every file of a backup that had only dropped tables](bugs/repair/n773-overtaken-run-deletes-dropped-tables.md)
- [N775: Putting back a lost part of the index during a run erased its dropped tables](bugs/repair/n775-put-back-during-a-run.md)
- [N776: A backup that lost its notes and its dropped part had those tables' files deleted](bugs/repair/n776-lost-index-erases-dropped-tables.md)
- [N777: A damaged record of an old restore stopped every backup, and `verify` called the cluster sound](bugs/repair/n777-damaged-restore-entry.md)
- [N811: A loss that was accepted in one child excused an older loss in its sibling](bugs/repair/n811-second-accept-loss-excuses-a-sibling.md)
- [N812: A backup that lost its `stripe` object could be neither restored nor continued](bugs/repair/n812-backup-without-its-stripe.md)
- [N813: Copying `identity` to a lost `cluster` took an upgraded cluster back to level 3](bugs/repair/n813-copied-identity-lowers-the-level.md)
- [N815: A restore with a slow clock expired the staged parts](bugs/repair/n815-slow-clock-expires-restored-parts.md)
- [N816: The lost entry of a failed run hid a whole backup](bugs/repair/n816-lost-entry-of-a-failed-run.md)
- [N817: A restore stopped at a damaged `cluster` or `identity`](bugs/repair/n817-damaged-cluster-stops-a-restore.md)
- [N818: A restore stopped at a damaged `stripe` or `buckets/N`](bugs/repair/n818-damaged-place-stops-a-restore.md)
- [N819: After a killed backup of 0.3, runs exit with 1 (open)](bugs/repair/n819-killed-backup-of-the-last-release.md)
- [N854: After `accept-loss`, a split shard cannot change owner while its parent's bucket is down (open)](bugs/repair/n854-a-repaired-child-waits-for-its-parents-bucket.md)
- [N881: A node took a backup that had lost its `stripe`](bugs/repair/n881-node-takes-a-backup.md)
- [N882: With `--trust-copies`, a damaged copy of a pack failed every run](bugs/repair/n882-trusting-run-and-a-damaged-pack.md)
- [N883: With lost notes, `restore --table` denied that a dropped table was in the backup](bugs/repair/n883-lost-notes-pass-for-no-table.md)
- [After `accept-loss`, a table of several tablets never checkpointed again](bugs/repair/no-checkpoint-after-accept-loss.md)
- [A node that woke before `accept-loss` had ended served a history that the restore had undone](bugs/repair/node-wakes-during-a-restore.md)
- [Restoring a backup from before the upgrade hung every running client](bugs/repair/old-backup-gets-a-new-id.md)
- [A clean restore of an old backup left its trash for ever, as the "last copy" of rows](bugs/repair/old-trash-called-last-copy.md)
- [A node that was paused during its second reading of a permit deleted live files](bugs/repair/pause-in-a-permits-second-reading.md)
- [A trash list that landed while its permit was being dropped left its garbage for ever](bugs/repair/permit-dropped-under-a-late-list.md)
- [A restore was refused while its rival opened the buckets](bugs/repair/refused-beside-a-rival-that-opens.md)
- [A repeated restore of one table reported rows that the table no longer had](bugs/repair/repeated-restore-claims-rows.md)
- [`accept-loss --restored` accepted a torn copy, and dropped whole tables](bugs/repair/restored-accepts-a-torn-copy.md) (superseded)
- [A scan that spanned `accept-loss` left out rows that had not been given up](bugs/repair/scan-across-an-accepted-loss.md)
- [A slow backup read a busy table of several tablets many times over](bugs/repair/slow-backup-reads-a-busy-table-again.md)
- [`verify` called a cluster unsound after `restore --table`](bugs/repair/verify-after-restoring-a-table.md)
- [`verify` found faults that were none](bugs/repair/verify-finds-false-faults.md)
- [`verify` read none of a table's data while a history segment was missing](bugs/repair/verify-stops-at-a-history-segment.md)
- [A node that was paused while taking a child served it after a restore had undone the split](bugs/repair/woken-node-claims-an-undone-child.md)
- [A paused node that woke after a restore or `accept-loss` had live files deleted](bugs/repair/woken-node-files-trash.md)
- [A woken node stopped a shard whose split a restore had undone](bugs/repair/woken-node-knows-an-undone-split.md)
- [An owner that woke late said that the store had lost an object](bugs/repair/woken-owner-blames-the-store.md)
- [X37, N401: A dropped table left the backup with the next run](bugs/repair/x37-dropped-table-leaves-the-backup.md)
- [X43: A backup could hold a job's output without its input](bugs/repair/x43-output-ahead-of-its-input.md)

### Speed

- [A list of tablets that was never cleared](bugs/speed/a-list-that-was-never-cleared.md)

### Testing

- [A paused node's last request changed the store under a test](bugs/testing/a-paused-node-changed-the-store.md)
- [A reworded refusal failed the simulator](bugs/testing/a-reworded-refusal-failed-the-simulator.md)
- [A benchmark's set-up that never ended](bugs/testing/a-set-up-that-never-ended.md)
- [A restored table lacked its base table, in the simulator only](bugs/testing/a-toy-version-with-two-contents.md)
- [K15: one history check failed, and its record was lost unread](bugs/testing/k15-a-failure-whose-record-was-lost.md)
- [K33: a test's MinIO did not start, and two test clusters could pick one port](bugs/testing/k33-test-ports.md)
- [K34 and K36: tests that had been loosened, deleted or skipped](bugs/testing/k34-limits-that-were-loosened.md)
- [K35: in CI the history check met few faults, and judged neither deletion nor waits](bugs/testing/k35-history-check-in-ci.md)
- [The history check wanted uploads deleted that the guarantees let stay](bugs/testing/late-uploads-failed-the-history-check.md)
- [N461: the simulator now and then failed a restore that was rightly refused](bugs/testing/n461-restore-that-changed-backups.md)
- [N548: The history check's search for erased rows could spare every file](bugs/testing/n548-the-erasure-check-spared-every-file.md)
- [N549: A test of a lost log could be too slow to lose anything](bugs/testing/n549-a-second-snapshot-beat-the-kill.md)
- [N550: The history check could ask for a ticket of 0.2 that has no origin to be finished](bugs/testing/n550-a-ticket-of-0.2-had-no-origin.md)
- [N551: A test waited for a backup to copy logged rows that had been packed](bugs/testing/n551-a-pack-beat-the-backup.md)
- [N641: no test noticed a client that dialled without a budget](bugs/testing/n641-a-dial-budget-that-no-test-held.md)
- [N642: the spread fixture sometimes had a row too many in its base tables](bugs/testing/n642-a-fixture-that-was-published-early.md)
- [N645: the simulator wanted a cursor back from a tablet that had been dropped](bugs/testing/n645-an-empty-batch-of-an-undone-drop.md)
- [N851: The simulator counted a forgotten stream's rows against a new stream of its name](bugs/testing/n851-a-forgotten-stream-begun-anew.md)
- [One seed of the simulator gave two histories](bugs/testing/one-seed-two-histories.md)
- [X36: checkpoints from the command line could not trip the alert for slow ones](bugs/testing/x36-short-polls-hid-slow-checkpoints.md)
