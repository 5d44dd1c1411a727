package io.tidewater.server.calls;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.dataformat.cbor.CBORGenerator;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Deadlines;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import io.tidewater.core.memory.Budget;
import io.tidewater.server.access.RequestHead;
import io.tidewater.server.calls.StrictReader.Parsed;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.vertx.core.http.HttpHeaders;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/calls}. A small request is parsed, and its answer written, without leaving its event loop. */
public final class CallsApi {
    private static final String CBOR = "application/cbor";
    private static final CharSequence ROUTING = HttpHeaders.createOptimized("tidewater-routing");

    /** Parsing and validating this much holds up the loop's other connections for about a millisecond at worst. */
    private static final int INLINE_BYTES = 64 << 10;

    private static final int INLINE_REPLIES = 200;

    /** A request's replies are encoded into one array. */
    private static final long MOST_REPLY_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);

    /** How long ready replies wait for the others of their request. Clients give a request up after ten seconds. */
    private static final Duration COMPANY = Duration.ofSeconds(5);

    /** A refusal may quote text that is not valid Unicode, and must not take the other replies down with it. */
    private static final ObjectWriter CBOR_WRITER =
            Wire.CBOR.writerFor(Wire.Response.class).with(CBORGenerator.Feature.LENIENT_UTF_ENCODING);

    private static final ObjectWriter JSON_WRITER = Wire.JSON.writerFor(Wire.Response.class);

    private final Gateway gateway;
    private final Executor bulk;

    /** {@code bulk} parses large requests and encodes large answers. */
    public CallsApi(Gateway gateway, Executor bulk) {
        this.gateway = gateway;
        this.bulk = bulk;
    }

    public Endpoint endpoint() {
        return Endpoint.of("POST", "/v1/calls", exchange -> {
            byte[] body = exchange.takeBody();
            var request = new Request(exchange);
            if (body.length <= INLINE_BYTES) {
                request.start(body);
            } else {
                bulk.execute(() -> request.start(body));
            }
        });
    }

    /** Whether the sender wants calls for other nodes' shards refused, and not passed on. */
    static boolean isDirect(RequestHead head) {
        return "direct".equalsIgnoreCase(head.header(ROUTING));
    }

    private record StreamId(TableName table, String stream) {}

    /** The calls of one request, until each has its reply. */
    private final class Request {
        private final Exchange exchange;
        private final boolean cbor;
        private final boolean direct;
        private final AtomicInteger unanswered = new AtomicInteger(1);
        private final AtomicLong replyBytes = new AtomicLong();
        private final AtomicBoolean holdsReplies = new AtomicBoolean();
        private final Budget.Share memory;

        /** A future that has ended holds its reply, so it is not kept. */
        private final Map<Integer, CompletableFuture<? extends Reply>> pending = new ConcurrentSkipListMap<>();

        private final CompletableFuture<@Nullable Void> firstReply = new CompletableFuture<>();
        private final CompletableFuture<Void> gone = new CompletableFuture<>();
        private Reply[] replies = {};

        Request(Exchange exchange) {
            this.exchange = exchange;
            this.cbor = exchange.hasContentType(CBOR);
            this.direct = isDirect(exchange.head());
            this.memory = ReplyMemory.shareOf(exchange.grant());
        }

        void start(byte[] body) {
            try {
                exchange.checkConnected();
                List<Parsed> calls = (cbor ? StrictReader.CBOR : StrictReader.JSON).readCalls(body);
                exchange.countWaiting(Math.max(0, calls.size() - 1));
                if (!calls.isEmpty() && calls.getFirst() instanceof Parsed.Valid(Call.Append append)) {
                    exchange.chargeTo(append.table());
                }
                replies = new Reply[calls.size()];
                unanswered.addAndGet(calls.size());
                exchange.tie(gone).whenComplete((_, _) -> abandon());
                var lastAppends = new HashMap<StreamId, CompletableFuture<? extends Reply>>();
                for (int i = 0; i < calls.size(); i++) {
                    int index = i;
                    var reply = submit(calls.get(i), lastAppends);
                    pending.put(index, reply);
                    reply.whenComplete((value, thrown) -> {
                        pending.remove(index);
                        replies[index] = thrown == null ? admit(value) : Reply.Failure.of(thrown);
                        firstReply.complete(null);
                        answered();
                    });
                }
                if (direct) {
                    limit(calls);
                }
                answered();
                if (gone.isDone()) {
                    abandon();
                }
            } catch (RuntimeException e) {
                exchange.fail(e);
            }
        }

        private void abandon() {
            memory.release();
            pending.values().forEach(reply -> reply.cancel(false));
        }

        /** A request's one description is shared with others, and waits for its turn instead. */
        private Reply admit(Reply reply) {
            if (reply instanceof Reply.Appended appended) {
                try {
                    return appended.confirmed();
                } catch (TidewaterException unknown) {
                    return Reply.Failure.of(unknown);
                }
            }
            long bytes = ReplyMemory.sizeOf(reply);
            boolean free =
                    bytes == 0 || isOneDescription(reply) || replyBytes.addAndGet(bytes) <= ReplyMemory.FREE_BYTES;
            if (free) {
                return reply;
            }
            // A request that is alone may have one reply of any size, but not any number of them.
            boolean first = holdsReplies.compareAndSet(false, true);
            if ((first || replyBytes.get() <= MOST_REPLY_BYTES) && ReplyMemory.tryAdd(memory, bytes)) {
                return reply;
            }
            replyBytes.addAndGet(-bytes);
            return ReplyMemory.NO_ROOM;
        }

        private boolean isOneDescription(Reply reply) {
            return replies.length == 1 && reply instanceof Reply.Table && LargeReplies.isLarge(reply);
        }

        /**
         * A client sends calls that time out again together, so one that is stuck would hold the others for ever. But a
         * request in which nothing is ready has the full deadline, or a shard that is merely slow would answer nothing.
         */
        private void limit(List<Parsed> calls) {
            long waitMillis = calls.stream()
                    .mapToLong(parsed -> parsed instanceof Parsed.Valid(var call) ? Deadlines.waitMillis(call) : 0)
                    .max()
                    .orElse(0);
            Runnable giveUp = () -> pending.values().forEach(reply -> reply.completeExceptionally(Deadlines.missed()));
            if (isOneTabletsAppends(calls)) {
                exchange.unlessAnsweredIn(Deadlines.CALL, giveUp);
                return;
            }
            exchange.unlessAnsweredIn(COMPANY.plusMillis(waitMillis), () -> {
                firstReply.whenCompleteAsync((_, _) -> giveUp.run(), exchange.eventLoop());
                exchange.unlessAnsweredIn(Deadlines.CALL.minus(COMPANY), giveUp);
            });
        }

        /** They wait in one queue, so cutting the later ones short would only send them to its end. */
        private static boolean isOneTabletsAppends(List<Parsed> calls) {
            return calls.stream()
                    .allMatch(parsed -> parsed instanceof Parsed.Valid(Call.Append append)
                            && calls.getFirst() instanceof Parsed.Valid(Call.Append first)
                            && append.table().equals(first.table())
                            && append.tablet() == first.tablet());
        }

        private CompletableFuture<? extends Reply> submit(
                Parsed parsed, Map<StreamId, CompletableFuture<? extends Reply>> lastAppends) {
            return switch (parsed) {
                case Parsed.Invalid(var why) -> CompletableFuture.failedFuture(why);
                // Forwarded calls are retried one by one, so only waiting keeps a stream's batches in order.
                case Parsed.Valid(Call.Append append)
                when !direct ->
                    lastAppends.compute(
                            new StreamId(append.table(), append.stream()),
                            (_, before) -> before == null
                                    ? submit(append)
                                    : Forwarding.after(before, () -> submit(append), bulk, Forwarding.LIMIT_MILLIS));
                case Parsed.Valid(var call) -> submit(call);
            };
        }

        private CompletableFuture<? extends Reply> submit(Call<?> call) {
            CompletableFuture<? extends Reply> reply = gateway.submit(call, exchange.grant(), direct);
            return call instanceof Call.Append ? exchange.tie(reply) : reply;
        }

        private void answered() {
            if (unanswered.decrementAndGet() == 0) {
                // The last reply comes on the protocol's one thread, which has better things to do than encode.
                (isLarge() ? bulk : exchange.eventLoop()).execute(this::respond);
            }
        }

        private boolean isLarge() {
            return replies.length > INLINE_REPLIES || Arrays.stream(replies).anyMatch(LargeReplies::isLarge);
        }

        private void respond() {
            String type = cbor ? CBOR : Answer.JSON;
            if (replies.length == 1 && replies[0] instanceof Reply.Table table && LargeReplies.isLarge(table)) {
                LargeReplies.answerInTurn(exchange, table, type, type, _ -> encode(), bulk);
            } else {
                LargeReplies.answer(exchange, memory, () -> new Answer(200, type, encode()));
            }
        }

        private byte[] encode() {
            try {
                return (cbor ? CBOR_WRITER : JSON_WRITER).writeValueAsBytes(new Wire.Response(Arrays.asList(replies)));
            } catch (JsonProcessingException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
