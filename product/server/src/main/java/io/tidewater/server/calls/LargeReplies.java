package io.tidewater.server.calls;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.memory.Budget;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Handler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Replies that are too large for an event loop to encode. A table with a long history of schemas is megabytes, and
 * thousands of jobs may ask for it at once. They share one reply, which is encoded once and sent to a few at a time.
 */
public final class LargeReplies {
    private static final int MOST_COLUMNS_INLINE = 500;

    /** By the reply's identity, for as long as somebody holds it. */
    private static final LoadingCache<Reply, Map<Object, byte[]>> ENCODED =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(_ -> new ConcurrentHashMap<>());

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

    /** Encodes and sends a description once there is memory for it, or refuses if that takes too long. */
    public static void answerInTurn(
            Exchange exchange,
            Reply.Table table,
            String contentType,
            Object form,
            Function<Reply, byte[]> encoder,
            Executor encoding) {
        Budget.Share share =
                ReplyMemory.shareOf(exchange.grant(), table.definition().name());
        long bytes = ReplyMemory.sizeOf(table);
        ReplyMemory.await(share, bytes <= ReplyMemory.FREE_BYTES ? 0 : bytes)
                .thenAcceptAsync(
                        granted -> answer(exchange, share, () -> {
                            if (!granted) {
                                throw ReplyMemory.NO_ROOM.toException();
                            }
                            return new Answer(200, contentType, encode(table, form, encoder));
                        }),
                        encoding);
    }

    /** For a route that only reads, whose answer may be large: it is kept only if there is memory for it. */
    public static Handler reading(Handler.Blocking work) {
        return exchange -> Thread.startVirtualThread(() -> {
            Budget.Share share = ReplyMemory.shareOf(exchange.grant());
            answer(exchange, share, () -> {
                try {
                    Answer answer = work.answer(exchange);
                    int bytes = answer.body().length;
                    if (bytes > ReplyMemory.FREE_BYTES && !ReplyMemory.tryAdd(share, bytes)) {
                        throw ReplyMemory.NO_ROOM.toException();
                    }
                    return answer;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        });
    }

    /** Gives the share back when the answer has left, or failed. */
    static void answer(Exchange exchange, Budget.Share share, Supplier<Answer> make) {
        try {
            exchange.checkConnected();
            Answer answer = make.get();
            if (answer.body().length <= ReplyMemory.FREE_BYTES) {
                share.release();
                exchange.answer(answer);
            } else {
                exchange.answerInTime(answer, share::release);
            }
        } catch (RuntimeException e) {
            share.release();
            exchange.fail(e);
        }
    }

    /** {@code form} names what {@code encoder} makes. */
    public static byte[] encode(Reply reply, Object form, Function<Reply, byte[]> encoder) {
        return reply instanceof Reply.Table && isLarge(reply)
                ? ENCODED.get(reply).computeIfAbsent(form, _ -> encoder.apply(reply))
                : encoder.apply(reply);
    }
}
