package io.tidewater.server.calls;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Replies that are too large for an event loop to encode. A table with a long history of schemas is megabytes, and
 * thousands of jobs may ask for it at once. They share one reply, which is encoded once and sent to a few at a time.
 * A tablet's rows are copied only by being encoded, so every large reply first waits for room in the budget.
 */
public final class LargeReplies {
    private static final int MOST_COLUMNS_INLINE = 500;

    private static final int BYTES_AN_ITEM = 100;

    /** By the reply's identity, for as long as somebody holds it. */
    private static final LoadingCache<Reply, Map<Object, byte[]>> ENCODED =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(_ -> new ConcurrentHashMap<>());

    /** Apart from the table's appends, which a slow reader must not hold up. */
    private record Readers(TableName table) {}

    private LargeReplies() {}

    public static boolean isLarge(Reply reply) {
        if (reply instanceof Reply.Table table) {
            return columnsOf(table.definition()) > MOST_COLUMNS_INLINE;
        }
        return reply instanceof Reply.TabletView
                || reply instanceof Reply.Tables
                || reply instanceof Reply.Streams
                || reply instanceof Reply.Columns;
    }

    /** {@code form} names what {@code encoder} makes. */
    public static byte[] encode(Reply reply, Object form, Function<Reply, byte[]> encoder) {
        return reply instanceof Reply.Table && isLarge(reply)
                ? ENCODED.get(reply).computeIfAbsent(form, _ -> encoder.apply(reply))
                : encoder.apply(reply);
    }

    /** On whose behalf the reply's bytes are held until they have left: its table's readers, or else its caller. */
    public static Object ownerOf(Reply reply, Object caller) {
        return switch (reply) {
            case Reply.Table table -> new Readers(table.definition().name());
            case Reply.TabletView view -> new Readers(view.definition().name());
            default -> caller;
        };
    }

    /** About how many bytes a reply takes when encoded, or 0 if it is of a kind that is always small. */
    public static long weigh(Reply reply) {
        return switch (reply) {
            case Reply.Table table -> BYTES_AN_ITEM * columnsOf(table.definition());
            case Reply.Columns columns -> BYTES_AN_ITEM * columnsOf(columns.definition());
            case Reply.Tables tables -> (long) BYTES_AN_ITEM * tables.tables().size();
            case Reply.Streams streams ->
                sum(
                        streams.streams(),
                        stream -> stream.name().length()
                                + Objects.toString(stream.cursor(), "").length());
            case Reply.TabletView view ->
                BYTES_AN_ITEM * columnsOf(view.definition())
                        + sum(view.merges(), merge -> sum(merge.files(), file -> file.details().length))
                        + sum(
                                view.generations(),
                                rows -> sum(rows.packed(), _ -> 0)
                                        + sum(rows.logged(), Generation.LoggedRows::sizeBytes));
            default -> 0;
        };
    }

    private static <T> long sum(List<T> items, ToLongFunction<T> bytesBeyondTheUsual) {
        return (long) BYTES_AN_ITEM * items.size()
                + items.stream().mapToLong(bytesBeyondTheUsual).sum();
    }

    /** A tablet's view may come without any schema. */
    private static long columnsOf(TableDefinition definition) {
        return definition.schemas().isEmpty()
                ? 0
                : (long) definition.schemas().size()
                        * definition.schema().fields().size();
    }
}
