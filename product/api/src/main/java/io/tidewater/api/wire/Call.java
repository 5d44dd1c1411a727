package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidewater.api.checkpoint.CheckpointWork;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.job.JobInput;
import io.tidewater.api.job.JobName;
import io.tidewater.api.job.JobOutput;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.KeyState;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.NamespaceRules;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.RateLimit;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.SchemaStep;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.table.TableRules;
import io.tidewater.api.transaction.CommittedState;
import io.tidewater.api.transaction.Part;
import io.tidewater.api.transaction.TransactionState;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One step of the protocol, answered by an {@code R} or a {@link Reply.Failure}. Every call is safe to send again
 * unchanged. On the wire a call is an object whose {@code op} field names it.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "op")
public sealed interface Call<R extends Reply> {
    /** A call for whichever node owns a position of the hash space. */
    sealed interface Routed<R extends Reply> extends Call<R> {
        long position();
    }

    /** A call for one tablet of a table. */
    sealed interface ToTablet<R extends Reply> extends Routed<R> {
        TableName table();

        /** The home tablet, unless the call names another. */
        default int tablet() {
            return 0;
        }

        @Override
        default long position() {
            return HashSpace.positionOf(table(), tablet());
        }
    }

    /** Marks the calls that only nodes may send. */
    interface BetweenNodes {}

    /**
     * A call from one shard's owner to another's, which refuses it unless both shards are of one incarnation. An accepted
     * loss ends every claim and begins a new one, so nothing passes between the history that it undid and the next.
     */
    interface BetweenShards extends BetweenNodes {
        long incarnation();
    }

    /**
     * Creates a table under an id that the caller draws, so that a repeat is told from a rival.
     *
     * @param rules those of the table that {@code schema} was taken from, for a table that is to be like it
     * @param restoring for {@link TableRules#restoring}
     * @param history for a restore: the steps that follow {@code schema}. The table is created as they leave it
     * @param primaryKey names columns of {@code schema}
     */
    @JsonTypeName("create_table")
    record CreateTable(
            TableName table,
            String tableId,
            Schema schema,
            int tablets,
            List<String> partitionBy,
            @Nullable TableRules rules,
            @Nullable String restoring,
            @Nullable List<SchemaStep> history,
            PrimaryKey.@Nullable ByName primaryKey)
            implements ToTablet<Reply.Table> {

        public CreateTable(TableName table, String tableId, Schema schema, int tablets, List<String> partitionBy) {
            this(table, tableId, schema, tablets, partitionBy, null);
        }

        public CreateTable(
                TableName table,
                String tableId,
                Schema schema,
                int tablets,
                List<String> partitionBy,
                @Nullable TableRules rules) {
            this(table, tableId, schema, tablets, partitionBy, rules, null, null, null);
        }
    }

    /**
     * With {@code withMerges}, for a reader of the base table, it gives every merged row or a retry signal. If that is absent, it gives the
     * last version in place of that signal. If it is false, as for a writer, no version is made.
     *
     * @param anyFiles whether that reader need not wait for files to be written again for stock readers
     */
    @JsonTypeName("describe_table")
    record DescribeTable(
            TableName table,
            @Nullable Boolean withMerges,
            @Nullable Boolean anyFiles) implements ToTablet<Reply.Table> {
        public DescribeTable(TableName table, @Nullable Boolean withMerges) {
            this(table, withMerges, null);
        }

        /** For the table's definition. */
        public DescribeTable(TableName table) {
            this(table, false);
        }
    }

    /** The table's size and activity, which its home gathers from all its tablets. */
    @JsonTypeName("table_stats")
    record TableStats(TableName table) implements ToTablet<Reply.Stats> {}

    /** Makes {@code schema} the one that follows {@code fromSchemaId}. */
    @JsonTypeName("alter_table")
    record AlterTable(TableName table, String tableId, int fromSchemaId, Schema schema)
            implements ToTablet<Reply.Table> {}

    /**
     * Changes the definition that had these numbers when the caller read it. It goes ahead on a later one unless a column that it
     * names has been renamed, or it would change rules that have changed since.
     *
     * @param dryRun only gives the table as it would be
     */
    @JsonTypeName("change_table")
    record ChangeTable(
            TableName table,
            String tableId,
            int fromSchemaId,
            int fromRevision,
            DefinitionChange change,
            boolean dryRun)
            implements ToTablet<Reply.Table> {
        public ChangeTable(TableDefinition read, DefinitionChange change, boolean dryRun) {
            this(read.name(), read.id(), read.schemaId(), read.rules().revision(), change, dryRun);
        }
    }

    /**
     * A writer in {@code schemaId} has rows with other columns. The table gains them if it has opted in. The reply's last schema is
     * the one to write in, which is the writer's own unless it has.
     */
    @JsonTypeName("bring_columns")
    record BringColumns(TableName table, String tableId, int schemaId, Schema columns)
            implements ToTablet<Reply.Table> {
        public BringColumns(TableDefinition known, Schema columns) {
            this(known.name(), known.id(), known.schemaId(), columns);
        }
    }

    /** With {@code restoring}, it is refused unless the table's rules still have that. */
    @JsonTypeName("drop_table")
    record DropTable(
            TableName table, String tableId, @Nullable String restoring) implements ToTablet<Reply.Done> {
        public DropTable(TableName table, String tableId) {
            this(table, tableId, null);
        }
    }

    /** A call for the shard at position 0, which decides every namespace's rules. */
    sealed interface ToNamespace<R extends Reply> extends Routed<R> {
        String namespace();

        @Override
        default long position() {
            return 0;
        }
    }

    @JsonTypeName("describe_namespace")
    record DescribeNamespace(String namespace) implements ToNamespace<Reply.Namespace> {}

    /** Sets or removes the retention that the namespace's new tables are given, in the way of {@link LimitNamespace}. */
    @JsonTypeName("set_default_retention")
    record SetDefaultRetention(String namespace, int fromRevision, Retention.@Nullable ByName retention)
            implements ToNamespace<Reply.Namespace> {}

    /** Sets {@link NamespaceRules#publishesEveryMerge}, in the way of {@link LimitNamespace}. */
    @JsonTypeName("publish_every_merge")
    record PublishEveryMerge(String namespace, int fromRevision, Boolean on) implements ToNamespace<Reply.Namespace> {}

    /** Sets or lifts the limit, unless the rules have changed since that revision. It is answered once every shard has it. */
    @JsonTypeName("limit_namespace")
    record LimitNamespace(
            String namespace, int fromRevision, @Nullable RateLimit limit) implements ToNamespace<Reply.Namespace> {}

    /**
     * Lists, in order, the tables after {@code after} whose home is the shard that holds {@code position}.
     *
     * @param onePerNamespace gives only the first table of each namespace after that table's
     */
    @JsonTypeName("list_tables")
    record ListTables(
            long position,
            @Nullable String namespace,
            @Nullable String containing,
            @Nullable TableName after,
            int limit,
            boolean onePerNamespace)
            implements Routed<Reply.Tables> {
        public ListTables(
                long position,
                @Nullable String namespace,
                @Nullable String containing,
                @Nullable TableName after,
                int limit) {
            this(position, namespace, containing, after, limit, false);
        }
    }

    /**
     * Opens a stream and fences its previous writer.
     *
     * @param writer drawn at random for each open, so that a repeat of this call fences nobody
     * @param epoch the open is refused if the stream has seen a higher one; 0 for none
     * @param replaces the token of the only writer that it may fence, or 0 for none. Without it, any writer
     */
    @JsonTypeName("open_stream")
    record OpenStream(
            TableName table,
            String tableId,
            int tablet,
            String stream,
            String writer,
            long epoch,
            @Nullable Long replaces)
            implements ToTablet<Reply.Opened> {
        public OpenStream(TableName table, String tableId, int tablet, String stream, String writer, long epoch) {
            this(table, tableId, tablet, stream, writer, epoch, null);
        }

        public OpenStream replacing(long token) {
            return new OpenStream(table, tableId, tablet, stream, writer, epoch, token);
        }
    }

    /**
     * Asks what a tablet knows of a post's key, or of a post without one. It stores nothing.
     *
     * @param columnsHash of the columns that the post is about to add. For a while, another for the same unused key gets {@code busy}
     */
    @JsonTypeName("find_key")
    record FindKey(
            TableName table,
            String tableId,
            int tablet,
            @Nullable String key,
            @Nullable Integer columnsHash) implements ToTablet<Reply.Key> {}

    @JsonTypeName("list_streams")
    record ListStreams(TableName table, String tableId, int tablet) implements ToTablet<Reply.Streams> {}

    @JsonTypeName("delete_stream")
    record DeleteStream(TableName table, String tableId, int tablet, String stream, long token)
            implements ToTablet<Reply.Done> {}

    /**
     * Appends one atomic batch of rows. The fields are named for a stream's batch, and {@link #kind} reads them for what they mean in
     * this call. Appends to a stream that share a request are logged in order.
     *
     * @param purpose absent for a stream's batch
     * @param bearer names the access token that it came with, so that the owner can share a table's room among tokens. The node
     *     that receives it sets this, whatever a client has sent
     */
    @JsonTypeName("append")
    record Append(
            TableName table,
            String tableId,
            int tablet,
            String stream,
            long token,
            long offset,
            long sequence,
            int schemaId,
            @Nullable String cursor,
            RowFormat format,
            byte[] rows,
            @Nullable Purpose purpose,
            @Nullable Long schemaHash,
            @Nullable String bearer)
            implements ToTablet<Reply.Appended> {
        /** Says on the wire which {@link AppendKind} this is. */
        public enum Purpose {
            COMMIT,
            PART,
            POST;

            @JsonValue
            public String wireName() {
                return name().toLowerCase(Locale.ROOT);
            }
        }

        /** As a client sends it. */
        public Append(
                TableName table,
                String tableId,
                int tablet,
                String stream,
                long token,
                long offset,
                long sequence,
                int schemaId,
                @Nullable String cursor,
                RowFormat format,
                byte[] rows,
                @Nullable Purpose purpose,
                @Nullable Long schemaHash) {
            this(
                    table,
                    tableId,
                    tablet,
                    stream,
                    token,
                    offset,
                    sequence,
                    schemaId,
                    cursor,
                    format,
                    rows,
                    purpose,
                    schemaHash,
                    null);
        }

        /** A stream's batch. */
        public Append(
                TableName table,
                String tableId,
                int tablet,
                String stream,
                long token,
                long offset,
                long sequence,
                int schemaId,
                @Nullable String cursor,
                RowFormat format,
                byte[] rows) {
            this(table, tableId, tablet, stream, token, offset, sequence, schemaId, cursor, format, rows, null, null);
        }

        public static Append of(
                TableName table,
                String tableId,
                int tablet,
                AppendKind kind,
                int schemaId,
                RowFormat format,
                byte[] rows) {
            if (kind instanceof AppendKind.Commit commit) {
                return new Append(
                        table,
                        tableId,
                        tablet,
                        commit.transaction(),
                        commit.token(),
                        0,
                        commit.number(),
                        schemaId,
                        commit.cursor(),
                        format,
                        rows,
                        Purpose.COMMIT,
                        null);
            }
            if (kind instanceof AppendKind.PartBatch part) {
                return new Append(
                        table,
                        tableId,
                        tablet,
                        part.partId(),
                        part.holder(),
                        0,
                        part.index(),
                        schemaId,
                        null,
                        format,
                        rows,
                        Purpose.PART,
                        part.schemaHash());
            }
            if (kind instanceof AppendKind.Post post) {
                return new Append(
                        table,
                        tableId,
                        tablet,
                        post.sender(),
                        post.clock(),
                        post.sentAtMillis(),
                        post.number(),
                        schemaId,
                        post.key(),
                        format,
                        rows,
                        Purpose.POST,
                        null);
            }
            var batch = (AppendKind.Batch) kind;
            return new Append(
                    table,
                    tableId,
                    tablet,
                    batch.stream(),
                    batch.token(),
                    batch.offset(),
                    batch.sequence(),
                    schemaId,
                    batch.cursor(),
                    format,
                    rows);
        }

        /** Which request this is. The inverse of {@link #of}. */
        public AppendKind kind() {
            if (purpose == null) {
                return new AppendKind.Batch(stream, token, offset, sequence, cursor);
            }
            return switch (purpose) {
                case COMMIT -> new AppendKind.Commit(stream, token, sequence, cursor);
                case PART -> new AppendKind.PartBatch(stream, token, sequence, schemaHash);
                case POST -> new AppendKind.Post(stream, sequence, offset, token, cursor);
            };
        }

        /** The same text or Arrow rows, to be read by another schema's names. */
        public Append inSchema(int other) {
            return new Append(
                    table, tableId, tablet, stream, token, offset, sequence, other, cursor, format, rows, purpose, null,
                    bearer);
        }

        /** Another batch of the same writer, schema and format. */
        public Append withBatch(long newOffset, long newSequence, @Nullable String newCursor, byte[] newRows) {
            return new Append(
                    table,
                    tableId,
                    tablet,
                    stream,
                    token,
                    newOffset,
                    newSequence,
                    schemaId,
                    newCursor,
                    format,
                    newRows,
                    purpose,
                    schemaHash,
                    bearer);
        }

        public Append sentBy(@Nullable String other) {
            return Objects.equals(bearer, other)
                    ? this
                    : new Append(
                            table,
                            tableId,
                            tablet,
                            stream,
                            token,
                            offset,
                            sequence,
                            schemaId,
                            cursor,
                            format,
                            rows,
                            purpose,
                            schemaHash,
                            other);
        }
    }

    /**
     * Takes a transaction's name, which fences its earlier holders.
     *
     * @param token drawn at random for each call, so that a repeat fences nobody
     * @param replaces the token of the only holder that it may fence, or 0 for none. So a late copy cannot fence a newer one
     */
    @JsonTypeName("open_transaction")
    record OpenTransaction(TableName table, String name, long token, long replaces)
            implements ToTablet<Reply.Transaction> {}

    /**
     * Commits staged parts with a cursor. A commit that has none, and replaces nothing, is an {@link Append}.
     *
     * @param replace a filter. The table's rows that pass it go in the same step, and all the parts' rows must pass it
     * @param schemaId the holder's, in whose names the filter is written. Absent for the current one
     * @param byWriter set by the first node if the sender is no admin, so that the table's rules decide whether it may replace
     */
    @JsonTypeName("commit_parts")
    record CommitParts(
            TableName table,
            String tableId,
            String name,
            long token,
            long number,
            @Nullable String cursor,
            List<Part> parts,
            @Nullable String replace,
            @Nullable Integer schemaId,
            @Nullable Boolean byWriter)
            implements ToTablet<Reply.Done> {
        public CommitParts asWriter() {
            return new CommitParts(table, tableId, name, token, number, cursor, parts, replace, schemaId, true);
        }

        public boolean needsPermit() {
            return replace != null && Boolean.TRUE.equals(byWriter);
        }
    }

    /**
     * Makes a commit with {@code replace} only if the rows that pass its filter are exactly those of a receipt. It is a call of its
     * own because a node of 0.4 would ignore a new field, and replace the rows unchecked.
     *
     * @param read the receipt's pinned name
     */
    @JsonTypeName("commit_if_unchanged")
    record CommitIfUnchanged(CommitParts commit, String read) implements ToTablet<Reply.Done> {
        public static final String NEEDS_REPLACE = "read says which rows a commit may replace, so it needs replace too";

        @Override
        public TableName table() {
            return commit.table();
        }
    }

    @JsonTypeName("list_transactions")
    record ListTransactions(TableName table) implements ToTablet<Reply.Transactions> {}

    @JsonTypeName("delete_transaction")
    record DeleteTransaction(TableName table, String tableId, String name, long token)
            implements ToTablet<Reply.Done> {}

    /** A call for the home of the table that keeps a namespace's jobs. Its sender needs rights in that namespace, and none on the table. */
    sealed interface ToJobs<R extends Reply> extends ToTablet<R> {
        String namespace();

        @Override
        default TableName table() {
            return JobName.recordsOf(namespace());
        }
    }

    sealed interface ToJob<R extends Reply> extends ToJobs<R> {
        JobName job();

        @Override
        default String namespace() {
            return job().namespace();
        }
    }

    /** Takes a job's name as {@link OpenTransaction} does. It is answered once every output has the job's last commit. */
    @JsonTypeName("open_job")
    record OpenJob(JobName job, long token, long replaces) implements ToJob<Reply.Job> {}

    /** The one commit that an opening allows. It is answered once every output has it. An input that is left out keeps its position. */
    @JsonTypeName("commit_job")
    record CommitJob(JobName job, long token, long number, List<JobInput> inputs, List<JobOutput> outputs)
            implements ToJob<Reply.Done> {}

    @JsonTypeName("list_jobs")
    record ListJobs(String namespace) implements ToJobs<Reply.Jobs> {}

    /** Takes a job's name as {@link OpenJob} does, and forgets the job, or {@code only} what it knows of one table. */
    @JsonTypeName("forget_job")
    record ForgetJob(
            JobName job,
            long token,
            long replaces,
            @Nullable TableName only) implements ToJob<Reply.Done> {}

    /**
     * Before a job's commit is decided, has an output keep these parts for the holder with this token.
     *
     * @param replaces the only other holder whose parts it may let go of
     * @param commits how many of the job's commits the output must have
     * @param committer the holder that must have made the last of them, or 0 if there is none
     */
    @JsonTypeName("reserve_parts")
    record ReserveParts(
            TableName table,
            JobName job,
            long token,
            long replaces,
            long commits,
            long committer,
            List<Part> parts,
            long incarnation)
            implements ToTablet<Reply.Reserved>, BetweenShards {}

    /**
     * An output has kept this holder's parts for longer than any others are kept. The job's home fences the holder, and answers once the
     * job's last commit is finished. Whatever is still reserved for that holder is then garbage.
     */
    @JsonTypeName("end_job_holder")
    record EndJobHolder(JobName job, long token, long incarnation) implements ToJob<Reply.Done>, BetweenShards {}

    /** After the decision, has an output commit the parts that it has reserved for that holder, which have so many rows. */
    @JsonTypeName("commit_reserved")
    record CommitReserved(
            TableName table, JobName job, long token, long number, long rows, String cursor, long incarnation)
            implements ToTablet<Reply.Done>, BetweenShards {}

    /**
     * Cuts the table, which fixes the rows that a delete may remove, and checks its filter. It removes none.
     *
     * @param id drawn at random for each delete, so that a repeat leaves the cut where it is
     */
    @JsonTypeName("begin_delete")
    record BeginDelete(TableName table, String id, String where) implements ToTablet<Reply.DeleteBegun> {}

    /**
     * Removes the matching rows from before a cut, and waits up to {@code waitMillis} for that. It goes on only while it is asked again.
     *
     * @param damagedFile the key or URL of a data file that is missing or fails its checksum. The delete then removes just that
     *     file's rows. Its filter should pass no row, since a node of release 0.4 would go by that instead
     */
    @JsonTypeName("delete_rows")
    record DeleteRows(
            TableName table,
            String tableId,
            String id,
            long begunAtMillis,
            int schemaId,
            String where,
            long waitMillis,
            @Nullable String damagedFile)
            implements ToTablet<Reply.Deleted> {
        public DeleteRows waiting(long millis) {
            return new DeleteRows(table, tableId, id, begunAtMillis, schemaId, where, millis, damagedFile);
        }

        public DeleteRows givingUp(String file) {
            return new DeleteRows(table, tableId, id, begunAtMillis, schemaId, where, waitMillis, file);
        }
    }

    /**
     * Gives a tablet the streams, transactions and keys of the table that it is being restored from. It is refused, and changes nothing, if
     * one of those names has been opened here or has been given a later state. Tokens are not taken over.
     *
     * @param stoppedTransactions the names of those that were stopped after a loss. A stopped stream has the highest epoch
     * @param committed the batches of recent parts
     */
    @JsonTypeName("adopt_writers")
    record AdoptWriters(
            TableName table,
            String tableId,
            int tablet,
            List<StreamState> streams,
            List<TransactionState> transactions,
            List<String> stoppedTransactions,
            @Nullable List<KeyState> keys,
            @Nullable List<CommittedState> committed)
            implements ToTablet<Reply.Done> {}

    /**
     * Asks any node to fit rows to a schema by the value rules, for a client that has no copy of them. Nothing is stored.
     *
     * @param table where the rows are bound, which the caller must be allowed to write
     * @param tagged the rows are tagged JSON, not an Arrow stream
     * @param setAside reads on past a row that does not fit
     * @param unrounded if fitting rounds a number to a float, the reply has every float as a double, with its digits
     * @param findColumns if the rows have columns that the schema lacks, the reply has only those
     * @param declared the program itself gave Arrow, whose text is no number if that would lose its leading zeros
     * @param cutNanoseconds a time is cut to microseconds instead of being refused
     * @param gainedIds the schema's doubles that writers brought, which refuse to round
     */
    @JsonTypeName("convert_rows")
    record ConvertRows(
            TableName table,
            Schema schema,
            boolean tagged,
            boolean setAside,
            boolean unrounded,
            byte[] rows,
            boolean findColumns,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean declared,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean cutNanoseconds,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Integer> gainedIds)
            implements Call<Reply.Converted> {}

    /**
     * Seals the tablet's open generation, unless it is empty.
     *
     * @param tableId may be left out for the home tablet, whose reply gives it
     * @param trigger also queues a pass
     * @param all asks the home to seal the other tablets too
     */
    @JsonTypeName("seal")
    record Seal(TableName table, @Nullable String tableId, int tablet, boolean trigger, boolean all)
            implements ToTablet<Reply.Sealed> {
        public Seal(TableName table, @Nullable String tableId, int tablet, boolean trigger) {
            this(table, tableId, tablet, trigger, false);
        }
    }

    /**
     * Queues a pass over the tablet's sealed generations. A home that has none joins the base table's small files instead. It is never
     * rejected, and a repeat adds nothing.
     *
     * @param waitMillis has the home do both, one after the other, and wait up to this long for that to end
     */
    @JsonTypeName("compact")
    record Compact(
            TableName table,
            String tableId,
            int tablet,
            @Nullable Long waitMillis) implements ToTablet<Reply.Progress> {
        public Compact(TableName table, String tableId, int tablet) {
            this(table, tableId, tablet, null);
        }
    }

    /**
     * Triggers a pass, then waits up to {@code waitMillis} for a ticket's {@code generations} to be published. The home
     * waits for every tablet's and gives the receipt; any other tablet waits only for its own.
     *
     * @param origin the ticket's, which the home checks
     */
    @JsonTypeName("watch")
    record Watch(
            TableName table,
            String tableId,
            int tablet,
            List<Long> generations,
            long waitMillis,
            @Nullable String origin)
            implements ToTablet<Reply.Progress> {}

    /**
     * The tablet's part of its shard's manifest.
     *
     * @param withRows rows that are only in the log come too
     * @param withoutSchemas for a caller that has them from the home, and would get a long history once for each tablet
     */
    @JsonTypeName("read_tablet")
    record ReadTablet(TableName table, @Nullable String tableId, int tablet, boolean withRows, boolean withoutSchemas)
            implements ToTablet<Reply.TabletView> {
        public ReadTablet(TableName table, @Nullable String tableId, int tablet, boolean withRows) {
            this(table, tableId, tablet, withRows, false);
        }
    }

    /**
     * Scans a base table in one reply, if the rows lie in a few small files. That saves a job a connection, and the home's
     * owner still has the files that it has just made.
     *
     * @param version the id in a receipt's pinned name; absent for the newest
     */
    @JsonTypeName("scan_table")
    record ScanTable(TableName table, @Nullable String version, ScanRequest request)
            implements ToTablet<Reply.Scanned> {
        /** Of files and manifests. A reply shares its connection with appends and checkpoints, and must not hold them up. */
        public static final long MOST_STORED_BYTES = 1 << 20;
    }

    /**
     * Asks any node for the routes. With {@code doubted} routes it waits up to {@code waitMillis} for one of them to be
     * replaced by a route with an address.
     */
    @JsonTypeName("routes")
    record GetRoutes(List<Route> doubted, long waitMillis) implements Call<Reply.Routes> {}

    /** Asks any node what it knows of the cluster. */
    @JsonTypeName("status")
    record GetStatus() implements Call<Reply.Status> {}

    /**
     * Asks any node which of the cluster's tables and namespaces stand out.
     *
     * @param namespaces absent for all that the caller may read
     */
    @JsonTypeName("top")
    record Top(@Nullable List<String> namespaces, int limit) implements Call<Reply.Top> {
        public static final int DEFAULT_LIMIT = 10;
        public static final int MAX_LIMIT = 100;
    }

    /**
     * Asks any node what each namespace holds, and what it has used.
     *
     * @param namespaces absent for all that the caller may read
     * @param days how many days in UTC to add up, of which today is the last
     */
    @JsonTypeName("usage")
    record Usage(@Nullable List<String> namespaces, int days) implements Call<Reply.Usage> {
        public static final int MAX_DAYS = 400;
    }

    /** Asks a node for its part of a {@link Usage}. */
    @JsonTypeName("measure_usage")
    record MeasureUsage(@Nullable List<String> namespaces) implements Call<Reply.UsageMeasure>, BetweenNodes {}

    /** Splits the shard that holds {@code position}, unless {@code shard}, its name, shows that to be done already. */
    @JsonTypeName("split_shard")
    record SplitShard(long position, String shard) implements Routed<Reply.Done> {}

    /** A home gives another tablet the table's definition, with only its schemas from {@code firstSchemaId} on. */
    @JsonTypeName("install_tablet")
    record InstallTablet(TableName table, int tablet, TableDefinition definition, int firstSchemaId, long incarnation)
            implements ToTablet<Reply.Done>, BetweenShards {}

    /** A home has another tablet make a delete's cut. The reply's generation is as the tablet stores it. */
    @JsonTypeName("cut_tablet")
    record CutTablet(TableName table, String tableId, int tablet, String id, long incarnation)
            implements ToTablet<Reply.Sealed>, BetweenShards {}

    /** A home tells another tablet that the table is dropped. */
    @JsonTypeName("remove_tablet")
    record RemoveTablet(TableName table, String tableId, int tablet, long incarnation)
            implements ToTablet<Reply.Done>, BetweenShards {}

    /**
     * From level 5, a tablet tells the home of the merges that it is about to offer for a checkpoint, so that the home can prepare their
     * version. The last is not committed yet, and may never be.
     */
    @JsonTypeName("foretell")
    record Foretell(TableName table, String tableId, List<Merge> merges, long incarnation)
            implements ToTablet<Reply.Done>, BetweenShards {}

    /**
     * A tablet offers its committed merges to the home, which answers once they are published.
     *
     * @param listKey the object that holds the merges instead, if they are too large for a call
     * @param work what they took, if a checkpoint waited for them. It is sent from level 5
     */
    @JsonTypeName("offer")
    record Offer(
            TableName table,
            String tableId,
            List<Merge> merges,
            @Nullable String listKey,
            @Nullable CheckpointWork work,
            long incarnation)
            implements ToTablet<Reply.Done>, BetweenShards {}

    /** Sets {@link NamespaceRules#mixedCase}, and is answered once every shard has it. */
    @JsonTypeName("mark_mixed_case")
    record MarkMixedCase(String namespace, long incarnation) implements ToNamespace<Reply.Namespace>, BetweenShards {}

    /** Asks the shard that holds {@code position} for its tables whose names, or namespaces, are these but for letter case. */
    @JsonTypeName("find_spellings")
    record FindSpellings(long position, List<TableName> tables, long incarnation)
            implements Routed<Reply.Spellings>, BetweenShards {}

    /** Gives a namespace's rules to the shard that holds {@code position}. */
    @JsonTypeName("install_namespace")
    record InstallNamespace(long position, NamespaceRules rules, long incarnation)
            implements Routed<Reply.ShardEnd>, BetweenShards {}

    /** Tells the shard that keeps a namespace's pace how much of its time the sender has used, under that revision's limit. */
    @JsonTypeName("spend")
    record Spend(String namespace, int revision, long nanos) implements Routed<Reply.Pause>, BetweenNodes {
        @Override
        public long position() {
            return HashSpace.positionOf(namespace);
        }
    }

    /** A home asks another tablet for its part of a {@link TableStats}. */
    @JsonTypeName("measure_tablet")
    record MeasureTablet(TableName table, String tableId, int tablet, long incarnation)
            implements ToTablet<Reply.TabletMeasure>, BetweenShards {}

    /** Asks the shard that holds {@code position} for its part of a {@link Top}. */
    @JsonTypeName("measure_shard")
    record MeasureShard(long position, @Nullable List<String> namespaces, int limit)
            implements Routed<Reply.ShardMeasure>, BetweenNodes {}

    /** Asks whether the shard that holds {@code position} still has rows in any of a split ancestor's packs. */
    @JsonTypeName("uses_packs")
    record UsesPacks(long position, List<String> packs, long incarnation)
            implements Routed<Reply.PackUse>, BetweenShards {}

    /** The sender has read the receiver's run from a heartbeat in its own store, and asks the receiver to do the same. */
    @JsonTypeName("introduce")
    record Introduce(String address, String run) implements Call<Reply.Recognition>, BetweenNodes {}

    /** Two nodes exchange their statuses. */
    @JsonTypeName("ping")
    record Ping(NodeStatus sender) implements Call<Reply.Pong>, BetweenNodes {}

    /** Asks a node to read a shard's log, since it is about to be handed the shard. It answers once it has. */
    @JsonTypeName("prepare_shard")
    record PrepareShard(String shard) implements Call<Reply.Done>, BetweenNodes {}

    /** Tells a node that a claim on this shard names it. */
    @JsonTypeName("adopt_shard")
    record AdoptShard(String shard) implements Call<Reply.Pong>, BetweenNodes {}

    /** Asks whether a node can write to and read the bucket with this number. */
    @JsonTypeName("probe_bucket")
    record ProbeBucket(int bucket) implements Call<Reply.Done>, BetweenNodes {}

    /** Asks whether the store takes a request like this one from a node. The object with that key is never changed. */
    @JsonTypeName("try_request")
    record TryRequest(String key, long sizeBytes, boolean writes) implements Call<Reply.Done>, BetweenNodes {}

    /** Carries a call between two nodes that cannot reach each other. */
    @JsonTypeName("relay")
    record Relay(String address, Call<?> call) implements Call<Reply>, BetweenNodes {}
}
