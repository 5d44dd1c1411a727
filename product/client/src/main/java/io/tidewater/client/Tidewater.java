package io.tidewater.client;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.job.JobName;
import io.tidewater.api.job.JobState;
import io.tidewater.api.scan.FileSource;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Deletion;
import io.tidewater.api.table.NamespaceRules;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.RateLimit;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.transaction.TransactionState;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.checkpoint.CheckpointListener;
import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.client.files.Store;
import io.tidewater.client.http.Endpoint;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import io.tidewater.client.job.Jobs;
import io.tidewater.client.scan.Scan;
import io.tidewater.client.scan.Scans;
import io.tidewater.client.stream.OpenWriters;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.Streams;
import io.tidewater.client.table.Deletes;
import io.tidewater.client.table.Namespaces;
import io.tidewater.client.table.Tables;
import io.tidewater.client.transaction.Transactions;
import io.tidewater.protocol.routing.Router;
import io.tidewater.protocol.routing.RouterOptions;
import io.tidewater.protocol.routing.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster. Its methods block, riding out any change of owner, until they have a result or a {@link
 * TidewaterException} that no retry would cure. It is thread-safe, and has no thread of its own.
 *
 * <pre>{@code
 * try (var tidewater = Tidewater.connect("http://127.0.0.1:7400")) {
 *     try (var clicks = tidewater.stream("web.clicks", "partition-7")) {
 *         clicks.append(List.of(Map.of("id", 1, "url", "/")), "offset-1");
 *     }
 *     Receipt receipt = tidewater.checkpoint("web.clicks");
 * }
 * }</pre>
 */
public final class Tidewater implements AutoCloseable {
    private final HttpTransport transport;
    private final AsyncTidewater async;
    private final Waiter waiter;
    private final boolean cutsNanoseconds;
    private final OpenWriters writers;
    private final OwnReads reads = new OwnReads();

    private Tidewater(Builder settings) {
        CompilerFault.requireSafeJvm();
        FileSource files = settings.files.get();
        RouterOptions routing = settings.routing.inZone(settings.zone);
        HttpOptions options = HttpOptions.defaults()
                .withCaFile(settings.caFile.get().orElse(null))
                .inZone(routing.zone());
        transport = settings.tokenFile == null
                ? new HttpTransport(options.withToken(settings.token))
                : new HttpTransport(new TokenFile(settings.tokenFile, options));
        waiter = new Waiter(transport);
        cutsNanoseconds = settings.cutsNanoseconds;
        Scheduler scheduler = transport.scheduler();
        Transport wrapped = settings.wrapper.apply(transport);
        var watched = new Transport() {
            @Override
            public CompletableFuture<List<Reply>> send(String address, List<Call<?>> calls) {
                return wrapped.send(address, calls);
            }

            @Override
            public void watch(Watcher watcher) {
                transport.watch(watcher);
            }
        };
        var router = new Router(settings.seeds, watched, scheduler, routing);
        Duration patience = Objects.requireNonNullElse(settings.routing.connectTimeout(), Builder.CONNECT_TIMEOUT);
        writers = settings.abandonWriters
                ? OpenWriters.abandonedAtEnd()
                : OpenWriters.storedAtEnd(settings.seeds, patience, transport::onOwnThread);
        var checkpoints = new Checkpoints(router, scheduler, writers);
        async = new AsyncTidewater(
                new Tables(router, scheduler),
                new Namespaces(router, scheduler),
                new Streams(router, scheduler, writers),
                new Transactions(router, scheduler),
                new Jobs(router, scheduler, checkpoints),
                checkpoints,
                new Scans(router, transport, writers, new Store(files, options.caFile())),
                new Deletes(router, scheduler, writers),
                router);
    }

    /** Connects to {@code TIDEWATER_URL}, or to a node on this machine if that is not set. */
    public static Tidewater connect() {
        return connect(Variables.OF_PROCESS.url());
    }

    /** {@code urls} names any of the nodes, separated by commas. Nothing is sent until the first operation. */
    public static Tidewater connect(String urls) {
        return builder(urls).build();
    }

    /** The token, the CA file and the source of files come from the {@code TIDEWATER_*} variables, unless they are set. */
    public static Builder builder(String urls) {
        return new Builder(urls);
    }

    public AsyncTidewater async() {
        return async;
    }

    /** Waits for one of {@link #async}'s futures as this class's own methods do. */
    public <T> T await(CompletableFuture<T> future) {
        return waiter.await(future);
    }

    /** Creates a table of one tablet from columns such as {@code id long not null, url string}. */
    public TableDefinition createTable(String table, String columns) {
        return createTable(table, Schema.parse(columns), 1, List.of());
    }

    public TableDefinition createTable(String table, Schema schema, int tablets, List<String> partitionBy) {
        return await(async.tables().create(TableName.parse(table), schema, tablets, partitionBy))
                .definition();
    }

    /** Creates a table that keeps one row for each key, such as {@code PrimaryKey.of("id")}. */
    public TableDefinition createTable(String table, String columns, PrimaryKey.ByName key) {
        return createTable(table, Schema.parse(columns), List.of(), key);
    }

    public TableDefinition createTable(String table, Schema schema, List<String> partitionBy, PrimaryKey.ByName key) {
        return await(async.tables().create(TableName.parse(table), schema, partitionBy, key))
                .definition();
    }

    /** Gives the table that has the name, as it is, or else creates it. Any number of jobs may do so at once. */
    public TableDefinition createTableIfNotExists(String table, String columns) {
        return createTableIfNotExists(table, Schema.parse(columns), 1, List.of());
    }

    public TableDefinition createTableIfNotExists(String table, Schema schema, int tablets, List<String> partitionBy) {
        TableName name = TableName.parse(table);
        return await(async.tables()
                        .unlessItExists(name, () -> async.tables().create(name, schema, tablets, partitionBy)))
                .table()
                .definition();
    }

    /** The same with a primary key. It fails if the table exists with another key, or with none. */
    public TableDefinition createTableIfNotExists(String table, String columns, PrimaryKey.ByName key) {
        return createTableIfNotExists(table, Schema.parse(columns), List.of(), key);
    }

    public TableDefinition createTableIfNotExists(
            String table, Schema schema, List<String> partitionBy, PrimaryKey.ByName key) {
        TableName name = TableName.parse(table);
        return await(async.tables()
                        .unlessItExists(name, key, () -> async.tables().create(name, schema, partitionBy, key)))
                .table()
                .definition();
    }

    /** Creates an empty table with another's columns, key, tablets, partitioning and rules. */
    public TableDefinition createTableLike(String table, String model) {
        return await(async.tables().createLike(TableName.parse(table), describeTable(model), null, null))
                .definition();
    }

    public TableDefinition describeTable(String table) {
        return await(async.tables().describe(TableName.parse(table))).definition();
    }

    /** The table's rows, bytes, files, rate, last write and freshness. It reads no rows. */
    public Reply.Stats tableStats(String table) {
        return await(async.tables().stats(TableName.parse(table)));
    }

    /** What one namespace, or each that may be read, holds now and has used on so many days in UTC, of which today is the last. */
    public Reply.Usage usage(@Nullable String namespace, int days) {
        return await(async.router().ask(new Call.Usage(namespace == null ? null : List.of(namespace), days)));
    }

    /** The busiest, slowest and stalest tables and namespaces, of one namespace or of all that may be read. */
    public Reply.Top top(@Nullable String namespace, int limit) {
        return await(async.router().ask(new Call.Top(namespace == null ? null : List.of(namespace), limit)));
    }

    public List<TableName> listTables() {
        return await(async.tables().list());
    }

    public TableDefinition addColumn(String table, String column, Type type) {
        return await(async.tables().addColumn(TableName.parse(table), column, type))
                .definition();
    }

    public TableDefinition widenColumn(String table, String column, Type wider) {
        return await(async.tables().widenColumn(TableName.parse(table), column, wider))
                .definition();
    }

    /** Lets a required column or field hold nulls, for good. A writer that is open must be opened again to send one. */
    public TableDefinition allowNull(String table, String column) {
        return changeTable(table, new DefinitionChange.AllowNull(column));
    }

    /** The column may be a path, and {@code to} is its new name. Open writers carry on with the old one. */
    public TableDefinition renameColumn(String table, String column, String to) {
        return changeTable(table, new DefinitionChange.RenameColumn(column, to));
    }

    /** Drops a column or a field with its values, for good. */
    public TableDefinition dropColumn(String table, String column) {
        return changeTable(table, new DefinitionChange.DropColumn(column));
    }

    /** Lets writers add the columns that their rows bring, or stops that. */
    public TableDefinition gainColumns(String table, boolean on) {
        return changeTable(table, new DefinitionChange.GainColumns(on));
    }

    /** Whether each background merge gets an Iceberg version, though nobody has asked for one. With null, the namespace says. */
    public TableDefinition publishEveryMerge(String table, @Nullable Boolean on) {
        return changeTable(table, new DefinitionChange.PublishEveryMerge(on));
    }

    /** The same for those of a namespace's tables that have no such rule of their own. */
    public NamespaceRules publishEveryMergeIn(String namespace, boolean on) {
        return await(async.namespaces().publishEveryMerge(namespace, on));
    }

    /** Partitions new rows by transforms such as {@code day(at)}, or by none. Older files keep their partitions. */
    public TableDefinition partitionBy(String table, List<String> transforms) {
        return changeTable(table, new DefinitionChange.PartitionBy(transforms));
    }

    /** Has maintenance sort every file by columns such as {@code origin} and {@code at desc}, or by none. */
    public TableDefinition sortBy(String table, List<String> columns) {
        return changeTable(table, new DefinitionChange.SortBy(columns));
    }

    /** Says how long the table remembers that a key was deleted. Null takes it back to seven days. */
    public TableDefinition keepDeletes(String table, @Nullable Duration keep) {
        return changeTable(table, new DefinitionChange.KeepDeletes(keep == null ? null : keep.toMillis()));
    }

    private TableDefinition changeTable(String table, DefinitionChange change) {
        return await(async.tables().change(TableName.parse(table), change)).definition();
    }

    public void dropTable(String table) {
        await(async.tables().drop(TableName.parse(table)));
    }

    /** From now on, the table's rows are removed once the time in that column is older than {@code keep}. */
    public TableDefinition setRetention(String table, String column, Duration keep) {
        return changeTable(table, new DefinitionChange.SetRetention(new Retention.ByName(column, keep.toMillis())));
    }

    public TableDefinition clearRetention(String table) {
        return changeTable(table, new DefinitionChange.SetRetention(null));
    }

    /** The namespace's new tables that have this column are given this retention. It changes no table that exists. */
    public NamespaceRules setDefaultRetention(String namespace, String column, Duration keep) {
        return await(async.namespaces().setDefaultRetention(namespace, new Retention.ByName(column, keep.toMillis())));
    }

    public NamespaceRules clearDefaultRetention(String namespace) {
        return await(async.namespaces().setDefaultRetention(namespace, null));
    }

    /** Copies the default to the tables that have its column, and returns their names. Only {@code overwrite} replaces a table's own. */
    public List<TableName> applyDefaultRetention(String namespace, boolean overwrite) {
        return await(async.namespaces().apply(await(async.namespaces().planRetention(namespace, overwrite))));
    }

    public NamespaceRules describeNamespace(String namespace) {
        return await(async.namespaces().describe(namespace));
    }

    /** Makes the namespace's writers wait once they pass this rate together, or lifts the limit if given none. */
    public NamespaceRules limitNamespace(String namespace, @Nullable RateLimit limit) {
        return await(async.namespaces().limit(namespace, limit));
    }

    /** Removes the matching rows that were acknowledged before this call. To see how many those are, {@link #count} them. */
    public Deletion delete(String table, String where) {
        return await(async.deletes().delete(TableName.parse(table), where));
    }

    /** Says whether a commit may replace the table's rows without the admin role. */
    public void allowReplace(String table, boolean allowed) {
        changeTable(table, new DefinitionChange.AllowReplace(allowed));
    }

    /** Opens a stream, which fences its previous writer. */
    public TableWriter stream(String table, String name) {
        return stream(table, name, StreamOptions.defaults());
    }

    public TableWriter stream(String table, String name, StreamOptions options) {
        StreamOptions chosen = cutsNanoseconds ? options.cutNanoseconds() : options;
        return new TableWriter(await(async.streams().open(TableName.parse(table), name, chosen)), waiter);
    }

    public List<StreamState> listStreams(String table) {
        return await(async.streams().list(TableName.parse(table)));
    }

    public void deleteStream(String table, String name) {
        await(async.streams().delete(TableName.parse(table), name));
    }

    /** Fences the name's earlier holders, and gives a transaction that has the last committed cursor. */
    public Transaction transaction(String table, String name) {
        TableName output = TableName.parse(table);
        return new Transaction(
                await(async.transactions().open(output, name)), cutsNanoseconds, waiter, reads.watch(output));
    }

    /** Fences the job's earlier copies, and checkpoints its inputs. A name without a namespace takes the first input's. */
    public Job job(String name, List<String> inputs) {
        return new Job(
                this,
                await(async.jobs()
                        .open(name, inputs.stream().map(TableName::parse).toList())));
    }

    /** The jobs of one namespace, or of all. */
    public List<JobState> listJobs(@Nullable String namespace) {
        return await(async.jobs().list(namespace));
    }

    /** Forgets the job {@code namespace.name}, so that its next run reads every row. Its outputs keep their rows. */
    public void deleteJob(String job) {
        await(async.jobs().forget(JobName.parse(job), null));
    }

    /** Has the job forget one table: it reads that input from the start, or accepts that output as it is. */
    public void forgetJobTable(String job, String table) {
        await(async.jobs().forget(JobName.parse(job), TableName.parse(table)));
    }

    /** Begins a part. Nobody sees its rows unless a transaction of the table commits it. */
    public StagedPart stage(String table) {
        return new StagedPart(async.transactions().stage(describeTable(table)), cutsNanoseconds, waiter);
    }

    public List<TransactionState> listTransactions(String table) {
        return await(async.transactions().list(TableName.parse(table)));
    }

    /** Forgets the name's cursor, and fences its holder. Its rows stay. */
    public void deleteTransaction(String table, String name) {
        await(async.transactions().delete(TableName.parse(table), name));
    }

    /**
     * Waits, without a time bound, until every write acknowledged before this call is in the base table. Like a seal or
     * a scan, it first waits for the batches that this client has queued for the table, and throws if one is not stored.
     */
    public Receipt checkpoint(String table) {
        return reads.note(await(async.checkpoints().checkpoint(TableName.parse(table))));
    }

    public List<Receipt> checkpoint(List<String> tables) {
        return checkpoint(tables, CheckpointListener.NONE);
    }

    public List<Receipt> checkpoint(List<String> tables, CheckpointListener listener) {
        return reads.note(await(async.checkpoints()
                .checkpoint(tables.stream().map(TableName::parse).toList(), listener)));
    }

    /** Checkpoints every table of the namespace, and gives their receipts in the order of their names. */
    public List<Receipt> checkpointNamespace(String namespace) {
        return reads.note(await(async.checkpoints().checkpointNamespace(namespace, CheckpointListener.NONE)));
    }

    /** The first step of a checkpoint. Any process can {@link #finish} the ticket. */
    public Ticket seal(String table) {
        return await(async.checkpoints().seal(TableName.parse(table)));
    }

    public List<Reply.Progress> compact(String table) {
        return await(async.checkpoints().compact(TableName.parse(table)));
    }

    /** Takes a checkpoint, and waits until the small files of each of the table's partitions have been joined. */
    public void compactFully(String table) {
        await(async.checkpoints().compactFully(TableName.parse(table)));
    }

    public Receipt finish(Ticket ticket) {
        return reads.note(await(async.checkpoints().finish(ticket)));
    }

    /** Reads every acknowledged row, merged or not. */
    public Scan scan(String table) {
        return scan(table, ScanRequest.all());
    }

    public Scan scan(String table, ScanRequest request) {
        TableName name = TableName.parse(table);
        if (reads.needsReceipt(name, request)) {
            reads.noteScan(
                    request.baseOnly()
                            ? await(async.tables().show(name)).receipt()
                            : await(async.checkpoints().checkpoint(name)),
                    request);
        }
        return async.scans().read(name, request, opening -> await(opening));
    }

    /** Reads exactly the receipt's rows, or {@link ScanRequest#withSince those since} an earlier receipt's position. */
    public Scan scan(Receipt receipt, ScanRequest request) {
        reads.noteScan(receipt, request);
        return async.scans().read(receipt, request, opening -> await(opening));
    }

    /** The row that has this primary key, given a value for each of its columns. Like a scan, it sees every acknowledged write. */
    public Optional<Map<String, @Nullable Object>> get(String table, Object... key) {
        return scan(table, ScanRequest.all().withKey(key)).readAll().rows().stream()
                .findAny();
    }

    public long count(Receipt receipt, ScanRequest request) {
        return scan(receipt, request.withCount(true)).count();
    }

    public long count(String table, ScanRequest request) {
        return scan(table, request.withCount(true)).count();
    }

    public Reply.Status status() {
        return await(async.router().ask(new Call.GetStatus()));
    }

    /**
     * Waits for the batches of writers that are still open, and throws if any may not be stored. It gives up once none
     * has been acknowledged for the connect timeout. Then it drops every connection and fails whatever is unanswered.
     */
    @Override
    public void close() {
        try {
            writers.close();
        } finally {
            async.router().close();
            transport.close();
        }
    }

    /** A client's settings. */
    public static final class Builder {
        /** Long enough for a job to flush all its streams in one write to each node, and lost in a 100 ms commit. */
        private static final Duration APPEND_LINGER = Duration.ofMillis(2);

        private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);

        private final List<String> seeds;
        private @Nullable String token = Variables.OF_PROCESS.token().orElse(null);
        private @Nullable Path tokenFile = Variables.OF_PROCESS.tokenFile().orElse(null);
        private Supplier<Optional<Path>> caFile = Variables.OF_PROCESS::caFile;
        private @Nullable String zone = Variables.OF_PROCESS.zone().orElse(null);
        private RouterOptions routing =
                RouterOptions.defaults().withAppendLinger(APPEND_LINGER).withConnectTimeout(CONNECT_TIMEOUT);
        private UnaryOperator<Transport> wrapper = UnaryOperator.identity();
        private boolean cutsNanoseconds;
        private Supplier<FileSource> files = Variables.OF_PROCESS::files;
        private boolean abandonWriters;

        private Builder(String urls) {
            seeds = Arrays.stream(urls.split(","))
                    .filter(url -> !url.isBlank())
                    .map(url -> Endpoint.parse(url).toString())
                    .toList();
        }

        public Builder token(@Nullable String token) {
            this.token = token;
            tokenFile = null;
            return this;
        }

        /** A file that holds the token. It is read for each new connection, so the token can be replaced while a job runs. */
        public Builder tokenFile(Path file) {
            tokenFile = file;
            return this;
        }

        /** PEM certificates to trust in place of the JDK's. */
        public Builder caFile(@Nullable Path file) {
            caFile = () -> Optional.ofNullable(file);
            return this;
        }

        /** The availability zone of this process, as the nodes spell it. Rows then go to a node of that zone while one answers. */
        public Builder zone(@Nullable String name) {
            zone = name;
            return this;
        }

        /** How long to wait for the first answer from any node: 30 s unless set, and without bound if null. */
        public Builder connectTimeout(@Nullable Duration timeout) {
            routing = routing.withConnectTimeout(timeout);
            return this;
        }

        /** Where scans get a table's files: from the store unless set, and from a node if the store is out of reach. */
        public Builder files(FileSource source) {
            files = () -> source;
            return this;
        }

        /**
         * Has times cut to the microseconds that a column holds. Otherwise a time with nanoseconds, as {@code Instant.now()} gives
         * on Linux, is refused. A stream of the asynchronous client asks with {@link StreamOptions#cutNanoseconds}.
         */
        public Builder cutNanoseconds() {
            cutsNanoseconds = true;
            return this;
        }

        /** Puts tracing or metrics round every call. */
        public Builder wrapTransport(UnaryOperator<Transport> wrap) {
            wrapper = wrap;
            return this;
        }

        /**
         * For a program that accounts for every batch itself: the end of the client or of the JVM drops whatever its
         * writers still hold, at once and without a word.
         */
        public Builder abandonWritersAtEnd() {
            abandonWriters = true;
            return this;
        }

        public Tidewater build() {
            return new Tidewater(this);
        }
    }
}
