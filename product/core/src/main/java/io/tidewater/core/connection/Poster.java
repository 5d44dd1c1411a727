package io.tidewater.core.connection;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.protocol.routing.Operation;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Stores the rows of plain posts, for the node that received them. Looking a table up costs a write to its log, so a recent
 * definition is tried first: a tablet refuses a new post in any schema but its latest. Thread-safe if its map is.
 */
public final class Poster {
    /** The refusals that an outdated definition may be the cause of. */
    private static final Set<ErrorCode> WORTH_A_LOOK_UP = EnumSet.of(
            ErrorCode.BAD_ROWS,
            ErrorCode.BAD_REQUEST,
            ErrorCode.SCHEMA_CONFLICT,
            ErrorCode.NO_SUCH_TABLE,
            ErrorCode.KEY_REUSED);

    /** Those that a true repeat can get once the columns have changed. */
    private static final Set<ErrorCode> WORTH_A_SECOND_READING =
            EnumSet.of(ErrorCode.BAD_ROWS, ErrorCode.LIMIT_EXCEEDED, ErrorCode.KEY_REUSED);

    /** A post's rows. */
    public interface Body {
        /** One batch in the native encoding of the table's last schema. */
        CompletableFuture<byte[]> encodeFor(TableDefinition table);

        /** The same for a post whose key is known. It is not refused for what a new post would lose. */
        default CompletableFuture<byte[]> encodeRepeatFor(TableDefinition table) {
            return encodeFor(table);
        }

        /** The columns that the table lacks for these rows. It fails unless all the rows would then fit. */
        default CompletableFuture<Optional<Schema>> newColumnsFor(TableDefinition table) {
            return Futures.completed(Optional.empty());
        }
    }

    private record Post(
            Operation operation,
            long number,
            PostDates.Moment arrival,
            @Nullable String key,
            Body body) {}

    private final String id;
    private final Map<TableName, TableDefinition> recent;
    private final PostDates dates;
    private final AtomicLong posts = new AtomicLong();

    /**
     * @param id drawn at random. All its posts share it as their stream's name, so that a connection binds it once for a tablet
     * @param recent may forget any entry
     */
    public Poster(String id, Map<TableName, TableDefinition> recent, PostDates dates) {
        this.dates = dates;
        this.id = id;
        this.recent = recent;
    }

    /** Gives the number of rows once they are durable, now or by an earlier post with this key. */
    public CompletableFuture<Long> post(
            Caller caller, TableName table, @Nullable String key, PostDates.Moment arrival, Body body) {
        return Operation.run(caller, operation -> {
            var post = new Post(operation, posts.incrementAndGet(), arrival, key, body);
            TableDefinition known = recent.get(table);
            return known != null ? send(post, known) : lookUp(post, table).thenCompose(found -> send(post, found));
        });
    }

    /** The same for a post that has just been read. */
    public CompletableFuture<Long> post(Caller caller, TableName table, @Nullable String key, Body body) {
        return post(caller, table, key, key == null ? dates.now() : dates.arrival(), body);
    }

    private CompletableFuture<Long> send(Post post, TableDefinition table) {
        return append(post, table, post.body.encodeFor(table))
                .exceptionallyCompose(failure -> reconsider(post, table, failure))
                .exceptionallyCompose(failure -> sendIfOutdated(post, table, failure));
    }

    private CompletableFuture<Long> append(Post post, TableDefinition table, CompletableFuture<byte[]> encoded) {
        Long byStore = post.arrival.storeMillis();
        return encoded.thenCompose(rows -> byStore != null
                        ? post.operation.call(callFor(post, table, byStore, 0, rows))
                        : findKey(post, table, null)
                                .thenCompose(owner -> appendByOwnersClock(post, table, rows, owner)))
                .thenApply(Reply.Appended::nextOffset);
    }

    /** For a store that tells no time. The next owner has another clock, and refuses the date, so the post is then dated again. */
    private CompletableFuture<Reply.Appended> appendByOwnersClock(
            Post post, TableDefinition table, byte[] rows, Reply.Key owner) {
        Reply.Clock clock = owner.clock();
        if (clock == null) {
            return post.operation.call(callFor(post, table, dates.byWallClock(post.arrival), 0, rows));
        }
        return post.operation
                .call(callFor(post, table, dates.byOtherClock(post.arrival, clock.millis()), clock.id(), rows))
                .exceptionallyCompose(failure -> codeOf(failure) != ErrorCode.COMMIT_FORGOTTEN
                        ? Futures.failed(failure)
                        : findKey(post, table, null)
                                .thenCompose(next ->
                                        next.clock() != null && next.clock().id() == clock.id()
                                                ? Futures.failed(failure)
                                                : appendByOwnersClock(post, table, rows, next)));
    }

    /** A refused post may be a repeat from before the columns changed, or may lack only columns that the table would gain. */
    private CompletableFuture<Long> reconsider(Post post, TableDefinition table, Throwable failure) {
        boolean mayRepeat = post.key != null && WORTH_A_SECOND_READING.contains(codeOf(failure));
        boolean mayGain = codeOf(failure) == ErrorCode.BAD_ROWS && table.rules().gainsColumns();
        if (!mayRepeat && !mayGain) {
            return Futures.failed(failure);
        }
        return findKey(post, table, null)
                .thenCompose(key -> repeatInFirstSchema(post, table, key, codeOf(failure))
                        .thenCompose(rows -> {
                            if (rows.isPresent()) {
                                return Futures.completed(rows.get());
                            }
                            // The failure then has the table looked up again.
                            return (mayGain ? bringColumns(post, table) : Futures.done())
                                    .thenCompose(_ -> Futures.failed(failure));
                        }));
    }

    /** Gives nothing unless the key's rows were stored, and the body can be read as they were. */
    private CompletableFuture<Optional<Long>> repeatInFirstSchema(
            Post post, TableDefinition table, Reply.Key key, ErrorCode refusal) {
        Integer first = key.schemaId();
        if (first == null && key.refusal() != null && key.refusal().code() == ErrorCode.KEY_REUSED) {
            // Nothing says how to read it, so rows that do not fit may still be a repeat.
            return Futures.failed(key.refusal().toException());
        }
        if (first == null || first > table.schemaId() || (first == table.schemaId() && refusal != ErrorCode.BAD_ROWS)) {
            return Futures.completed(Optional.empty());
        }
        TableDefinition then = table.upTo(first);
        return append(post, then, post.body.encodeRepeatFor(then))
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> switch (codeOf(failure)) {
                    case BAD_ROWS, LIMIT_EXCEEDED -> Futures.completed(Optional.empty());
                    case SCHEMA_CONFLICT ->
                        Futures.failed(Objects.requireNonNull(key.refusal()).toException());
                    default -> Futures.failed(failure);
                });
    }

    /** A post that is to be refused, for its rows or for its key, adds no column. */
    private CompletableFuture<?> bringColumns(Post post, TableDefinition table) {
        return post.body.newColumnsFor(table).thenCompose(columns -> {
            if (columns.isEmpty()) {
                return Futures.done();
            }
            return findKey(post, table, columns.get().toString().hashCode()).thenCompose(key -> {
                if (key.refusal() != null) {
                    throw key.refusal().toException();
                }
                return post.operation
                        .call(new Call.BringColumns(table, columns.get()))
                        .thenAccept(_ -> {});
            });
        });
    }

    private static CompletableFuture<Reply.Key> findKey(
            Post post, TableDefinition table, @Nullable Integer columnsHash) {
        return post.operation.call(
                new Call.FindKey(table.name(), table.id(), tabletOf(post, table), post.key, columnsHash));
    }

    private CompletableFuture<Long> sendIfOutdated(Post post, TableDefinition tried, Throwable failure) {
        if (!WORTH_A_LOOK_UP.contains(codeOf(failure))) {
            return Futures.failed(failure);
        }
        return lookUp(post, tried.name())
                .thenCompose(found -> found.equals(tried) ? Futures.failed(failure) : send(post, found));
    }

    private CompletableFuture<TableDefinition> lookUp(Post post, TableName table) {
        return post.operation.call(new Call.DescribeTable(table)).thenApply(reply -> {
            recent.put(table, reply.definition());
            return reply.definition();
        });
    }

    private static ErrorCode codeOf(Throwable failure) {
        return TidewaterException.from(failure).code();
    }

    private static int tabletOf(Post post, TableDefinition table) {
        return post.key == null ? (int) (post.number % table.tablets()) : HashSpace.tabletOf(post.key, table.tablets());
    }

    private Call.Append callFor(Post post, TableDefinition table, long sentAtMillis, long clock, byte[] rows) {
        var kind = new AppendKind.Post(id, post.number, sentAtMillis, clock, post.key);
        return Call.Append.of(
                table.name(), table.id(), tabletOf(post, table), kind, table.schemaId(), RowFormat.NATIVE, rows);
    }
}
