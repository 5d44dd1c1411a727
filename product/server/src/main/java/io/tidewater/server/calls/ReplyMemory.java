package io.tidewater.server.calls;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Deadlines;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.server.access.Grant;
import io.tidewater.server.access.Role;
import io.tidewater.server.http.Exchange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the replies that are ready and have not left. A call of fifty bytes can have a reply of many megabytes, so a
 * reply is charged before it is encoded, and one that finds no room becomes {@code busy}: every call may be sent again.
 * It is apart from the requests' budget, so that readers cannot hold up writers. Thread-safe.
 */
public final class ReplyMemory {
    /** Replies up to this size are bounded by the count of calls. */
    static final int FREE_BYTES = 4 << 10;

    static final Reply.Failure NO_ROOM =
            Reply.Failure.of(ErrorCode.BUSY, "the node holds too many large replies; send this call again shortly");

    /** About what a field, a file, a stream or a batch takes besides its text. */
    private static final int ITEM_BYTES = 64;

    static final long MOST_BYTES = MemoryUse.REPLIES.mostBytes(MemoryUse.Sizes.ofTheHeap());

    /** There is one budget because there is one heap. */
    private static final Budget BUDGET = new Budget(MOST_BYTES, 0);

    private static final LoadingCache<TableDefinition, Long> DEFINITION_BYTES = Caffeine.newBuilder()
            .weakKeys()
            .executor(Runnable::run)
            .build(table -> table.schemas().stream()
                    .mapToLong(schema -> sizeOf(schema.fields()))
                    .sum());

    private ReplyMemory() {}

    public static void drawFrom(MemoryPool pool) {
        BUDGET.drawFrom(pool);
    }

    /** Those of one token that are not descriptions get half at most. */
    static Budget.Share shareOf(Grant sender) {
        return BUDGET.shareOf(sender).from(sender);
    }

    /** A table's descriptions get half at most, and wait in a queue of their own, so that they hold up no other's. */
    static Budget.Share shareOf(Grant sender, TableName described) {
        return BUDGET.shareOf(List.of(sender, described)).from(sender);
    }

    /** All nodes have one token, and what a frozen one has not read must leave room for the others. */
    static Budget.Share shareOf(Grant sender, Object connection, Reply reply) {
        if (reply instanceof Reply.Table table) {
            return shareOf(sender, table.definition().name());
        }
        return sender.allows(Role.NODE, Grant.EVERYWHERE)
                ? BUDGET.shareOf(connection).from(sender)
                : shareOf(sender);
    }

    /** Blocks until the sender may hold this much, or fails as busy. The caller releases the share. */
    public static Budget.Share take(Exchange exchange, TableName described, long bytes) {
        Budget.Share share = shareOf(exchange.grant(), described);
        try {
            if (!exchange.await(await(share, bytes))) {
                throw NO_ROOM.toException();
            }
            return share;
        } catch (RuntimeException e) {
            share.release();
            throw e;
        }
    }

    static boolean tryAdd(Budget.Share share, long bytes) {
        try {
            share.addBytes(bytes);
            return true;
        } catch (TidewaterException noRoom) {
            return false;
        }
    }

    /**
     * A peer stops at a quarter, because beside that the budget still takes one reply of any size. A frozen one may hold just
     * such a reply, so another peer can have a second.
     */
    static boolean tryAdd(Budget.Share share, Object connection, long bytes) {
        long unsent = BUDGET.bytesOf(connection);
        return unsent == 0
                ? tryAdd(share, bytes) || (share.isOf(connection) && share.addBesideLargest(bytes))
                : unsent + bytes <= MOST_BYTES / 4 && tryAdd(share, bytes);
    }

    /** Whether the share got the bytes by a call's deadline. For a reply that many share, and that is cheap to keep waiting. */
    static CompletableFuture<Boolean> await(Budget.Share share, long bytes) {
        var granted = new CompletableFuture<Boolean>();
        if (bytes == 0) {
            return CompletableFuture.completedFuture(true);
        }
        share.ask(bytes, () -> granted.complete(true));
        return granted.completeOnTimeout(false, Deadlines.CALL.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** About how long the reply is when encoded. */
    public static long sizeOf(Reply reply) {
        return switch (reply) {
            case Reply.Table table -> DEFINITION_BYTES.get(table.definition());
            case Reply.TabletView view ->
                DEFINITION_BYTES.get(view.definition())
                        + (view.table() == null ? 0 : sizeOf(view.table()))
                        + view.generations().stream()
                                .mapToLong(ReplyMemory::sizeOf)
                                .sum()
                        + view.merges().stream()
                                .flatMap(merge -> merge.files().stream())
                                .mapToLong(
                                        file -> ITEM_BYTES + (long) file.key().length() + file.details().length)
                                .sum();
            case Reply.Streams(List<StreamState> streams) ->
                streams.stream()
                        .mapToLong(stream -> ITEM_BYTES
                                + (long) stream.name().length()
                                + (stream.cursor() == null ? 0 : stream.cursor().length()))
                        .sum();
            case Reply.Tables tables ->
                tables.tables().stream()
                        .mapToLong(name -> (long) ITEM_BYTES + name.name().length())
                        .sum();
            case Reply.Converted converted ->
                converted.rows().length
                        + converted.rejected().stream()
                                .mapToLong(
                                        row -> (long) ITEM_BYTES + row.message().length())
                                .sum();
            case Reply.Scanned scanned -> scanned.rows().length;
            case Reply.Routes routes -> 2L * ITEM_BYTES * routes.routes().size();
            case Reply.Status status ->
                ITEM_BYTES * (8L * status.nodes().size() + 6L * status.routes().size());
            default -> 0;
        };
    }

    private static long sizeOf(Generation generation) {
        return 2L * ITEM_BYTES * (1 + generation.packed().size())
                + generation.logged().stream()
                        .mapToLong(rows -> (long) ITEM_BYTES + rows.batch().remaining())
                        .sum();
    }

    private static long sizeOf(List<Field> fields) {
        long bytes = 0;
        for (Field field : fields) {
            bytes += ITEM_BYTES + field.name().length() + sizeOf(field.type().children());
        }
        return bytes;
    }
}
