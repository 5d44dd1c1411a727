package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The answer to one {@link Call}. On the wire it is an object whose {@code result} field names it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "result")
public sealed interface Reply {
    /**
     * The call failed.
     *
     * @param retryAfterMillis how long to wait before sending it again; absent when that would not help
     * @param route with {@link ErrorCode#MOVED}, where the answering node believes the shard to be
     */
    @JsonTypeName("error")
    record Failure(
            ErrorCode code,
            String message,
            @Nullable Long retryAfterMillis,
            @Nullable Route route) implements Reply {
        public static Failure of(ErrorCode code, String message) {
            Long wait = switch (code.remedy()) {
                case WAIT -> 200L;
                case FIND_OWNER -> 0L;
                case FIX_REQUEST, CALL_OPERATOR -> null;
            };
            return new Failure(code, message, wait, null);
        }

        public static Failure of(Throwable thrown) {
            TidewaterException cause = TidewaterException.from(thrown);
            return of(cause.code(), String.valueOf(cause.getMessage()));
        }

        public TidewaterException toException() {
            return new TidewaterException(code, message);
        }
    }

    @JsonTypeName("done")
    record Done() implements Reply {}

    /** A table and the current version of its base table. */
    @JsonTypeName("table")
    record Table(TableDefinition definition, BaseTable base, Receipt receipt) implements Reply {}

    /** The table with its schemas up to the one that the writer should use from now on, which may be its own. */
    @JsonTypeName("columns")
    record Columns(TableDefinition definition) implements Reply {}

    /**
     * A table's size. {@code bytes} and {@code files} are of its current data files.
     *
     * @param rows every acknowledged row, the unmerged ones included
     * @param unmergedBytes before compression
     * @param lastWriteMillis absent if no row has been appended, or none since format 1
     */
    @JsonTypeName("stats")
    record Stats(
            long rows,
            long bytes,
            long files,
            long unmergedRows,
            long unmergedBytes,
            @Nullable Long lastWriteMillis) implements Reply {}

    /** One shard's tables. The next shard starts at {@code end}. */
    @JsonTypeName("tables")
    record Tables(List<TableName> tables, long end) implements Reply {}

    @JsonTypeName("opened")
    record Opened(StreamState stream) implements Reply {}

    @JsonTypeName("streams")
    record Streams(List<StreamState> streams) implements Reply {}

    /** The batch is stored, by this call or an earlier copy. {@code nextOffset} is the offset that follows it. */
    @JsonTypeName("appended")
    record Appended(long nextOffset) implements Reply {}

    /** The rows that do not fit, counted from 0, and the others as an Arrow stream. */
    @JsonTypeName("converted")
    record Converted(
            List<Rejected> rejected, byte[] rows, @Nullable Schema newColumns) implements Reply {
        public record Rejected(long row, String message) {}

        public Converted withRows(byte[] others) {
            return new Converted(rejected, others, newColumns);
        }
    }

    /**
     * One tablet's part of a ticket.
     *
     * @param receipt from the home, the current base table, which may cover the ticket already
     * @param generations the whole ticket, if the home was asked to seal all tablets and they answered in time
     */
    @JsonTypeName("sealed")
    record Sealed(
            String tableId,
            int tablets,
            long generation,
            @Nullable Receipt receipt,
            @Nullable List<Long> generations) implements Reply {
        public Sealed(String tableId, int tablets, long generation, @Nullable Receipt receipt) {
            this(tableId, tablets, generation, receipt, null);
        }
    }

    /**
     * How far a delete has come.
     *
     * @param rows how many it has removed
     * @param cause why its last attempt failed, if it did
     */
    @JsonTypeName("deleted")
    record Deleted(long rows, boolean done, @Nullable String cause) implements Reply {}

    /**
     * How long a table or a namespace keeps its rows.
     *
     * @param version with {@code tableId}, what a change must quote
     * @param own absent if none is set
     * @param inForce a table's own, or else its namespace's if the table has that column
     */
    @JsonTypeName("kept")
    record Kept(
            String subject,
            @Nullable String tableId,
            long version,
            @Nullable Retention own,
            Retention inForce) implements Reply {}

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
            long lastWriteMillis,
            @Nullable Table table,
            @Nullable Progress progress)
            implements Reply {}

    /** Routes that cover the hash space in order, and the addresses of the live nodes. */
    @JsonTypeName("routes")
    record Routes(List<Route> routes, List<String> nodes) implements Reply {}

    /**
     * The cluster as one node sees it.
     *
     * @param silent addresses of nodes that have a heartbeat object but show no sign of life
     * @param settled every shard is served, and none is about to move
     */
    @JsonTypeName("status")
    record Status(List<NodeStatus> nodes, List<String> silent, List<Route> routes, boolean settled) implements Reply {}

    /** One shard's answer. The next shard starts at {@code end}. */
    @JsonTypeName("pack_use")
    record PackUse(boolean used, long end) implements Reply {}

    @JsonTypeName("pong")
    record Pong(NodeStatus status) implements Reply {}
}
