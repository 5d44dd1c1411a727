package io.tidewater.server.calls;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Replies that are too large for an event loop to encode. A table with a long history of schemas is megabytes, and
 * thousands of jobs may ask for it at once. They share one reply, which is encoded once and sent to a few at a time.
 */
public final class LargeReplies {
    private static final int MOST_COLUMNS_INLINE = 500;

    /** By the reply's identity, for as long as somebody holds it. */
    private static final LoadingCache<Reply, Map<Object, byte[]>> ENCODED =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(_ -> new ConcurrentHashMap<>());

    /** Apart from the table's appends, which a slow reader of its description must not hold up. */
    private record Descriptions(TableName table) {}

    private LargeReplies() {}

    public static boolean isLarge(Reply reply) {
        if (reply instanceof Reply.Table table) {
            var definition = table.definition();
            return (long) definition.schemas().size()
                            * definition.schema().fields().size()
                    > MOST_COLUMNS_INLINE;
        }
        return reply instanceof Reply.TabletView || reply instanceof Reply.Tables || reply instanceof Reply.Streams;
    }

    /** {@code form} names what {@code encoder} makes. */
    public static byte[] encode(Reply reply, Object form, Function<Reply, byte[]> encoder) {
        return reply instanceof Reply.Table && isLarge(reply)
                ? ENCODED.get(reply).computeIfAbsent(form, _ -> encoder.apply(reply))
                : encoder.apply(reply);
    }

    /** On whose behalf the reply's bytes are held until they have left. */
    public static Object ownerOf(Reply.Table table) {
        return new Descriptions(table.definition().name());
    }
}
