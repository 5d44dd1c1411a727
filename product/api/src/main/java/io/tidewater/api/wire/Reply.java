package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.job.JobState;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Activity;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.NamespaceRules;
import io.tidewater.api.table.NamespaceUsage;
import io.tidewater.api.table.Ranking;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.transaction.TransactionState;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answer to one {@link Call}. On the wire it is an object whose {@code result} field names it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "result")
public sealed interface Reply {
    /**
     * The call failed.
     *
     * @param retryAfterMillis how long to wait before sending it again; absent when that would not help
     * @param route with {@link ErrorCode#MOVED}, where the answering node believes the shard to be
     * @param nextOffset with {@link ErrorCode#COMMIT_FORGOTTEN}, the offset after a batch whose place was filled under its own token
     */
    @JsonTypeName("error")
    record Failure(
            ErrorCode code,
            String message,
            @Nullable Long retryAfterMillis,
            @Nullable Route route,
            @Nullable Long nextOffset)
            implements Reply {
        public Failure(ErrorCode code, String message, @Nullable Long retryAfterMillis, @Nullable Route route) {
            this(code, message, retryAfterMillis, route, null);
        }

        public static Failure of(ErrorCode code, String message) {
            Long wait = switch (code.remedy()) {
                case WAIT -> 200L;
                case FIND_OWNER -> 0L;
                case FIX_REQUEST -> code == ErrorCode.TOO_MANY_KEYS ? Long.valueOf(60_000) : null;
                case CALL_OPERATOR -> null;
            };
            return new Failure(code, message, wait, null);
        }

        public static Failure of(Throwable thrown) {
            TidewaterException cause = TidewaterException.from(thrown);
            return of(cause.code(), String.valueOf(cause.getMessage()));
        }

        public TidewaterException toException() {
            boolean unknownCall = message.startsWith("there is no op \"") && message.endsWith("\"");
            return new TidewaterException(
                    code,
                    unknownCall ? message + ": the node is older than this client. Upgrade the nodes first" : message);
        }
    }

    @JsonTypeName("done")
    record Done() implements Reply {}

    /**
     * A table and the current version of its base table.
     *
     * @param schemaHash of the last schema, so that a client in another language need not work it out. A node of 0.4 leaves it out
     */
    @JsonTypeName("table")
    record Table(
            TableDefinition definition,
            BaseTable base,
            Receipt receipt,
            @Nullable Long schemaHash) implements Reply {
        public Table(TableDefinition definition, BaseTable base, Receipt receipt) {
            this(definition, base, receipt, definition.schema().hash());
        }
    }

    /**
     * A table's size and activity.
     *
     * @param rows as many as a scan gives, the pending ones included
     * @param bytes the size of the base table's data files
     * @param files how many those are
     */
    @JsonTypeName("stats")
    record Stats(long rows, long bytes, long files, Activity activity) implements Reply {}

    /** {@code unanswered} names the shards that did not answer in time, whose tables are left out. */
    @JsonTypeName("top")
    record Top(Ranking tables, Ranking namespaces, List<String> unanswered) implements Reply {}

    /**
     * What each namespace holds, and what it has used since the start of a day.
     *
     * @param namespaces in order of name. A caller who may read all of them also gets {@link NamespaceUsage#SHARED}
     * @param unanswered the shards that did not answer in time, whose tables are left out of what is held
     */
    @JsonTypeName("usage")
    record Usage(long sinceMillis, List<NamespaceUsage> namespaces, List<String> unanswered) implements Reply {}

    /**
     * One node's part of that.
     *
     * @param key that of the object in which it stores {@code used}, which may be out of date
     * @param held by the name of each shard that it serves
     */
    @JsonTypeName("usage_measure")
    record UsageMeasure(String key, List<NamespaceUsage> used, Map<String, List<NamespaceUsage>> held)
            implements Reply {}

    /** {@code activity} leaves out the pending rows, since only the home knows which of them it has published. */
    @JsonTypeName("tablet_measure")
    record TabletMeasure(Activity activity, List<Pending> pending) implements Reply {

        /** The rows of a generation, or of a merge that ends with it. */
        public record Pending(long generation, long rows, long bytes, long ageMillis) {}
    }

    /** The tables and namespaces of one shard that may stand out in the cluster. */
    @JsonTypeName("shard_measure")
    record ShardMeasure(List<Activity> tables, List<Activity> namespaces) implements Reply {}

    @JsonTypeName("namespace")
    record Namespace(NamespaceRules rules) implements Reply {}

    /** One shard has done its part. The next starts at {@code end}. */
    @JsonTypeName("shard_end")
    record ShardEnd(long end) implements Reply {}

    /** The time that was spent is the namespace's only after this long. */
    @JsonTypeName("pause")
    record Pause(long nanos) implements Reply {}

    /** Tables that one shard has, and that it is about to create. The next shard starts at {@code end}. */
    @JsonTypeName("spellings")
    record Spellings(List<TableName> existing, List<TableName> beginning, long end) implements Reply {}

    /** One shard's tables. The next shard starts at {@code end}. */
    @JsonTypeName("tables")
    record Tables(List<TableName> tables, long end) implements Reply {}

    /** With {@code held} nothing was opened, because the stream's token is not the one that the open replaces. */
    @JsonTypeName("opened")
    record Opened(StreamState stream, @Nullable Boolean held) implements Reply {
        public Opened(StreamState stream) {
            this(stream, null);
        }
    }

    /**
     * What a tablet knows of a post's key.
     *
     * @param schemaId the one in which the key's rows were stored, and in which a repeat has the same digest
     * @param refusal what a post of any other rows would get
     * @param clock the owner's, from level 5
     */
    @JsonTypeName("key")
    record Key(
            @Nullable Integer schemaId,
            @Nullable Failure refusal,
            @Nullable Clock clock) implements Reply {}

    /**
     * A reading of the clock by which a shard's owner expires keys.
     *
     * @param id is never 0, and differs from one owner to the next
     */
    record Clock(long id, long millis) {}

    @JsonTypeName("streams")
    record Streams(List<StreamState> streams) implements Reply {}

    /**
     * The batch is stored, by this call or an earlier copy. {@code nextOffset} is the offset that follows it.
     *
     * @param unverified true if the batch was taken for a repeat by its offsets alone, so that other rows may be stored in
     *     its place, and otherwise absent
     * @param stamp for a part's batch, from level 5. See {@link io.tidewater.api.transaction.Part#stamped}
     */
    @JsonTypeName("appended")
    record Appended(
            long nextOffset,
            @Nullable Boolean unverified,
            @Nullable Long stamp) implements Reply {
        public Appended(long nextOffset) {
            this(nextOffset, null, null);
        }

        /** For a sender that chooses its own offsets, and so may have used these for other rows. It throws if this is unverified. */
        public Appended confirmed() {
            if (unverified != null) {
                throw asFailure().toException();
            }
            return this;
        }

        /** What such a sender is told in place of an unverified reply. */
        public Failure asFailure() {
            return new Failure(
                    ErrorCode.COMMIT_FORGOTTEN,
                    "an earlier batch has this one's place, and the node cannot tell whether it was the same. Nothing more was stored."
                            + " If you sent these rows and this cursor there before, carry on. Otherwise open the stream again and go by"
                            + " its next_offset, or give the part a new id",
                    null,
                    null,
                    nextOffset);
        }
    }

    /**
     * A name and its holder.
     *
     * @param definition absent if nothing was opened, because the holder is not the one that the open replaces. Only that
     *     holder's token then counts, for the next try
     */
    @JsonTypeName("transaction")
    record Transaction(
            TransactionState transaction, @Nullable TableDefinition definition) implements Reply {}

    @JsonTypeName("transactions")
    record Transactions(String tableId, List<TransactionState> transactions) implements Reply {}

    /** Unless it is {@code opened}, only the job's token counts: the next try must replace that. */
    @JsonTypeName("job")
    record Job(JobState state, boolean opened) implements Reply {}

    @JsonTypeName("jobs")
    record Jobs(List<JobState> jobs) implements Reply {}

    /** An output keeps so many rows for this holder. If that is not the caller, nothing was reserved. */
    @JsonTypeName("reserved")
    record Reserved(long holder, long rows) implements Reply {}

    /** Every tablet has made the cut. The filter names its columns as in the schema with this id. */
    @JsonTypeName("delete_begun")
    record DeleteBegun(String tableId, int schemaId, long begunAtMillis) implements Reply {}

    /**
     * How far a delete has come.
     *
     * @param rows those removed so far
     * @param goneByMillis when their last copy will have left the store; absent until the delete is done
     * @param cause why its last step failed, if that is being tried again
     */
    @JsonTypeName("deleted")
    record Deleted(
            long rows,
            @Nullable Long goneByMillis,
            @Nullable String cause) implements Reply {}

    /** The rows that do not fit, counted from 0, and the others as an Arrow stream. */
    @JsonTypeName("converted")
    record Converted(
            List<Rejected> rejected, byte[] rows, @Nullable Schema newColumns) implements Reply {
        public record Rejected(long row, String message) {}
    }

    /**
     * What a resumable scan's response would hold, with its two headers.
     *
     * @param rows empty, and without the others, if the scan needs a request of its own
     */
    @JsonTypeName("scanned")
    record Scanned(@Nullable String tableId, @Nullable String resume, byte[] rows) implements Reply {
        public static Scanned tooLarge() {
            return new Scanned(null, null, new byte[0]);
        }
    }

    /**
     * One tablet's part of a ticket.
     *
     * @param receipt from the home, the current base table, which may cover the ticket already
     * @param origin from the home, for the ticket
     * @param generations the whole ticket, if the home was asked to seal all tablets and they answered in time
     */
    @JsonTypeName("sealed")
    record Sealed(
            String tableId,
            int tablets,
            long generation,
            @Nullable Receipt receipt,
            @Nullable String origin,
            @Nullable List<Long> generations)
            implements Reply {
        public Sealed(
                String tableId, int tablets, long generation, @Nullable Receipt receipt, @Nullable String origin) {
            this(tableId, tablets, generation, receipt, origin, null);
        }

        public Sealed(String tableId, int tablets, long generation, @Nullable Receipt receipt) {
            this(tableId, tablets, generation, receipt, null);
        }
    }

    /**
     * How far a tablet's sealed generations have come.
     *
     * @param place when queued, how many tablets are ahead on that node
     * @param cause when failing, why the last attempt failed; otherwise what slows it, if the store does
     * @param receipt from a watch on the home, once it is done
     */
    @JsonTypeName("progress")
    record Progress(
            State state,
            int place,
            @Nullable String cause,
            @Nullable Receipt receipt) implements Reply {
        public enum State {
            QUEUED,
            /** A worker is reading and encoding. */
            RUNNING,
            /** Files are going up, or the base table is waiting for this or another tablet's merge. */
            COMMITTING,
            FAILING,
            DONE;

            @JsonValue
            public String wireName() {
                return name().toLowerCase(Locale.ROOT);
            }
        }
    }

    /**
     * A tablet as its manifest holds it.
     *
     * @param retiredThrough generations through this one are in the base table and gone from here
     * @param merges committed merges that follow it
     * @param generations unmerged generations that follow those; the one numbered {@code openGeneration} is open
     * @param table from the home, the base table at the same instant
     * @param progress absent when no pass is wanted, and when read from the store
     * @param stall the table's work that has waited longest at this tablet's owner, if any has stalled
     */
    @JsonTypeName("tablet")
    record TabletView(
            TableDefinition definition,
            int tablet,
            String shard,
            long epoch,
            String owner,
            long retiredThrough,
            List<Merge> merges,
            List<Generation> generations,
            long openGeneration,
            @Nullable Table table,
            @Nullable Progress progress,
            NodeStatus.@Nullable Stall stall)
            implements Reply {}

    /**
     * Routes that cover the hash space in order, and the addresses of the live nodes.
     *
     * @param runs the run of each of those nodes, in the same order
     * @param cluster the cluster's id, which a copy of its store shares
     * @param zones the zone of each of those nodes that has one, by its address. Absent if none has
     */
    @JsonTypeName("routes")
    record Routes(
            List<Route> routes,
            List<String> nodes,
            List<String> runs,
            @Nullable String cluster,
            @Nullable Map<String, String> zones)
            implements Reply {
        public static final Routes NONE = new Routes(List.of(), List.of(), List.of(), null);

        public Routes(List<Route> routes, List<String> nodes, List<String> runs, @Nullable String cluster) {
            this(routes, nodes, runs, cluster, null);
        }

        public Routes withRoutes(List<Route> some) {
            return new Routes(some, nodes, runs, cluster, zones);
        }

        /** The live nodes of a zone. */
        public List<String> nodesIn(@Nullable String zone) {
            return zone == null || zones == null
                    ? List.of()
                    : nodes.stream()
                            .filter(node -> zone.equals(zones.get(node)))
                            .toList();
        }

        public @Nullable String runOf(String node) {
            int index = nodes.indexOf(node);
            return index < 0 ? null : runs.get(index);
        }
    }

    /**
     * The cluster as one node sees it.
     *
     * @param silent addresses of nodes that have a heartbeat object but show no sign of life
     * @param settled every shard is served, and none is about to move
     * @param placer the address of the node that decides where shards go. It is absent while one is being chosen
     * @param aside addresses of nodes that get no shards, since they were much slower than the others
     * @param level the newest stored format that the cluster's nodes may write. A node of 0.4 leaves it out
     */
    @JsonTypeName("status")
    record Status(
            List<NodeStatus> nodes,
            List<String> silent,
            List<Route> routes,
            boolean settled,
            @Nullable String placer,
            List<String> aside,
            @Nullable Integer level)
            implements Reply {}

    /** One shard's answer. The next shard starts at {@code end}. */
    @JsonTypeName("pack_use")
    record PackUse(boolean used, long end) implements Reply {}

    /** Whether the answering node's store holds a heartbeat of the run that was introduced. */
    @JsonTypeName("recognition")
    record Recognition(boolean known) implements Reply {}

    @JsonTypeName("pong")
    record Pong(NodeStatus status) implements Reply {}
}
