package io.tidewater.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.PostDates;
import io.tidewater.core.memory.Budget;
import io.tidewater.server.access.Grant;
import io.tidewater.server.access.RequestHead;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.http.WebSocketInternal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request, from its headers to its answer or its sender's leaving. Public methods work from any thread. */
public final class Exchange implements Requester {
    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
    private static final byte[] EMPTY = {};

    /** A body of some size that takes longer than this has lost its sender, and must give its memory back. */
    private static final Duration BODY_DEADLINE = Duration.ofMinutes(2);

    /** A reader must take a large answer at least this fast, on top of a minute, or give its memory back. */
    private static final int SLOWEST_BYTES_PER_SECOND = 64 << 10;

    private static final int TIMED_BODY_BYTES = 64 << 10;

    /** Some libraries send these for no body. */
    private static final Pattern SAYS_NOTHING = Pattern.compile("\\s*+(\\{\\s*+}|null|\"\")?\\s*+");

    /** Closing at once on a sender who is still sending would reset the connection before it reads the refusal. */
    private static final Duration LINGER = Duration.ofSeconds(5);

    private final HttpServerRequest request;
    private final Parameters parameters;
    private final Function<Reply.Failure, Answer> refusal;
    private final Budget.Share share;
    private final Connections.OfLoop connections;
    private final PostDates.@Nullable Moment arrival;
    private final Context context = Vertx.currentContext();
    private final Thread loopThread = Thread.currentThread();

    // Written on the event loop before the handler starts.
    private Grant grant = Grant.NOTHING;
    private byte[] body = EMPTY;

    // Confined to the event loop.
    private @Nullable Long bodyTimer;
    private @Nullable Long answerTimer;
    private boolean finished;

    // Guarded by this.
    private final List<CompletableFuture<?>> tied = new ArrayList<>(2);
    private boolean abandoned;

    Exchange(
            HttpServerRequest request,
            Map<String, String> pathValues,
            Function<Reply.Failure, Answer> refusal,
            Budget budget,
            Connections.OfLoop connections) {
        this.request = request;
        this.parameters = new Parameters(pathValues, request.uri());
        this.refusal = refusal;
        this.connections = connections;
        this.arrival = RequestDates.take(request.connection());
        this.share = budget.shareOf(this);
    }

    @Override
    public Grant grant() {
        return grant;
    }

    public Parameters parameters() {
        return parameters;
    }

    /** The earliest moment at which the request can have begun to arrive. It fails as one to repeat if that is not known. */
    public PostDates.Moment arrival() {
        if (arrival == null) {
            throw new TidewaterException(
                    ErrorCode.COMMIT_FORGOTTEN, "the request was held up while the node started: send it again");
        }
        return arrival;
    }

    public RequestHead head() {
        return RequestHead.of(request);
    }

    public String method() {
        return request.method().name();
    }

    public @Nullable String header(CharSequence name) {
        return request.getHeader(name);
    }

    public List<String> headers(CharSequence name) {
        return request.headers().getAll(name);
    }

    public boolean hasContentType(String type) {
        String given = header(HttpHeaders.CONTENT_TYPE);
        return given != null && given.regionMatches(true, 0, type, 0, type.length());
    }

    /** Hands the body over, once, so that it need not stay in memory while the answer is awaited. */
    public byte[] takeBody() {
        byte[] taken = body;
        body = EMPTY;
        return taken;
    }

    /** Counts memory that the request holds beyond its body, or fails as {@link ErrorCode#BUSY}. */
    public void countBytes(long more) {
        share.addBytes(more);
    }

    /** Counts the request as this many more waiting calls, or fails as {@link ErrorCode#BUSY}. */
    public void countWaiting(int more) {
        share.addCalls(more);
    }

    /** Counts the body against this table's share of the budget, or fails as {@link ErrorCode#BUSY}. */
    public void chargeTo(TableName table) {
        share.passTo(table);
    }

    /** Answers by turning the connection into a WebSocket. Call it on the event loop. */
    public void upgrade(Function<EventLoop, Upgraded> newHandler) {
        if (!request.canUpgradeToWebSocket()) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "this route is for a WebSocket's upgrade");
        }
        request.toWebSocket().onSuccess(socket -> {
            ChannelPipeline pipeline =
                    ((WebSocketInternal) socket).channelHandlerContext().pipeline();
            Upgraded handler = newHandler.apply(pipeline.channel().eventLoop());
            handler.grantedTo(grant);
            // Vert.x's handlers stay behind this one, only to close the connection when the node stops. They see no
            // traffic, so their limit on idleness must go. TCP's probes find a client that has died.
            pipeline.remove(IdleStateHandler.class);
            ChannelHandlerContext tls = pipeline.context(SslHandler.class);
            if (tls == null) {
                pipeline.addFirst(handler);
            } else {
                pipeline.addAfter(tls.name(), null, handler);
            }
            connections.upgraded(pipeline.channel(), handler, grant);
        });
    }

    /** How long a reply of this size may take to leave. */
    public static Duration timeToSend(long bytes) {
        return Duration.ofSeconds(60 + bytes / SLOWEST_BYTES_PER_SECOND);
    }

    /** Runs {@code left} once the answer has left memory. A reader that does not take it is cut off. */
    public void answerInTime(Answer answer, Runnable left) {
        Duration time = timeToSend(answer.body().length);
        eventLoop().execute(() -> {
            long timer = context.owner()
                    .setTimer(time.toMillis(), _ -> Connections.cut(Connections.channelOf(request.connection())));
            send(answer, null).onComplete(_ -> {
                context.owner().cancelTimer(timer);
                left.run();
            });
        });
    }

    /** Runs the task on the event loop if the request is still open by then. One such task can wait at a time. */
    public void unlessAnsweredIn(Duration delay, Runnable task) {
        onEventLoop(() -> {
            if (!finished) {
                answerTimer = context.owner().setTimer(delay.toMillis(), _ -> task.run());
            }
        });
    }

    /** Has the future cancelled if the sender leaves. */
    public <T> CompletableFuture<T> tie(CompletableFuture<T> future) {
        synchronized (this) {
            if (!abandoned) {
                tied.add(future);
                return future;
            }
        }
        future.cancel(false);
        return future;
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        try {
            return Futures.await(tie(future));
        } finally {
            synchronized (this) {
                tied.removeIf(CompletableFuture::isDone);
            }
        }
    }

    /** Throws {@link CancellationException} if the sender has left. */
    public synchronized void checkConnected() {
        if (abandoned) {
            throw new CancellationException("the client has gone");
        }
    }

    /** Starts a response of unknown length. Only answering with its {@link ResponseStream#end} marks it complete. */
    public ResponseStream stream(String contentType) {
        return new ResponseStream(this, request, contentType);
    }

    public Executor eventLoop() {
        return task -> {
            try {
                context.runOnContext(_ -> task.run());
            } catch (RejectedExecutionException stopped) {
                LOG.debug("An answer came after the port had closed", stopped);
            }
        };
    }

    /** Adds a header to the answer that follows. */
    public void addHeader(String name, String value) {
        onEventLoop(() -> {
            if (!request.response().headWritten()) {
                request.response().putHeader(name, value);
            }
        });
    }

    public void answer(Answer answer) {
        onEventLoop(() -> send(answer, null));
    }

    private void onEventLoop(Runnable task) {
        if (loopThread.equals(Thread.currentThread())) {
            task.run();
        } else {
            eventLoop().execute(task);
        }
    }

    public void fail(Throwable thrown) {
        TidewaterException cause = TidewaterException.from(thrown);
        eventLoop().execute(() -> refuse(cause));
    }

    void skipBodyFor(Grant granted, Handler handler) {
        grant = granted;
        handler.handle(this);
    }

    void readBodyFor(Grant granted, Endpoint endpoint) {
        grant = granted;
        request.response().closeHandler(_ -> abandon());
        share.from(granted).retriedAs(request.path()).addCalls(1);
        parameters.tableIfAny().ifPresent(share::passTo);
        var arriving = new Body(request, share, endpoint.entry() == Endpoint.Entry.GZIP_TOO);
        request.exceptionHandler(_ -> refuse(new TidewaterException(ErrorCode.BAD_REQUEST, "the body is malformed")));
        request.handler(chunk -> unlessFinished(arriving, () -> receive(arriving, chunk)));
        request.endHandler(_ -> unlessFinished(arriving, () -> {
            cancelBodyTimer();
            body = arriving.join();
            if (endpoint.method().equals("DELETE")
                    && !SAYS_NOTHING
                            .matcher(new String(body, StandardCharsets.ISO_8859_1))
                            .matches()) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST, "a DELETE takes no body and has no dry run, so nothing was deleted");
            }
            endpoint.handler().handle(this);
        }));
        if (request.headers().contains(HttpHeaders.EXPECT, HttpHeaders.CONTINUE, true)) {
            request.response().writeContinue();
        }
    }

    private void unlessFinished(Body arriving, Runnable step) {
        try {
            if (!finished) {
                step.run();
            }
        } catch (RuntimeException | StackOverflowError e) {
            arriving.discard();
            refuse(TidewaterException.from(e));
        }
    }

    private void receive(Body arriving, Buffer chunk) {
        arriving.add(chunk);
        if (bodyTimer == null && arriving.size() > TIMED_BODY_BYTES) {
            bodyTimer = context.owner()
                    .setTimer(
                            BODY_DEADLINE.toMillis(),
                            _ -> refuse(new TidewaterException(
                                    ErrorCode.UNAVAILABLE,
                                    "the body did not arrive within " + BODY_DEADLINE.toSeconds() + " s")));
        }
    }

    private void cancelBodyTimer() {
        if (bodyTimer != null) {
            context.owner().cancelTimer(bodyTimer);
        }
    }

    private void refuse(TidewaterException cause) {
        if (finished) {
            return;
        }
        if (cause.code().remedy() == ErrorCode.Remedy.CALL_OPERATOR) {
            LOG.error("{} {} failed", request.method(), request.path(), cause);
        }
        if (request.response().headWritten()) {
            // The status has gone out, so the only way left to say "incomplete" is never to send the last chunk.
            LOG.warn("{} {} was cut short: {}", request.method(), request.path(), cause.getMessage());
            request.response().reset();
        } else {
            var failure = Reply.Failure.of(cause);
            send(refusal.apply(failure), failure);
        }
        abandon();
    }

    private Future<Void> send(Answer answer, Reply.@Nullable Failure failure) {
        HttpServerResponse response = request.response();
        if (!finish() || response.closed()) {
            return Future.succeededFuture();
        }
        if (response.headWritten()) {
            return response.end(Buffer.buffer(answer.body()));
        }
        ResponseHeaders.describe(response, answer.contentType());
        if (failure != null) {
            ResponseHeaders.advise(response, failure);
        }
        if (!request.isEnded()) {
            closeUnlessBodyEnds(response);
        }
        response.setStatusCode(answer.status());
        if (failure != null
                && failure.code() == ErrorCode.COMMIT_FORGOTTEN
                && RequestDates.isPipelined(request.connection())) {
            // Every later request of this connection would get the same old date.
            return response.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE)
                    .end(Buffer.buffer(answer.body()))
                    .onComplete(_ -> request.connection().close());
        }
        return response.end(Buffer.buffer(answer.body()));
    }

    private void closeUnlessBodyEnds(HttpServerResponse response) {
        if (request.headers().contains(HttpHeaders.EXPECT)) {
            // The body may or may not follow, so nothing after it on this connection can be told from it.
            response.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        }
        long timer = context.owner()
                .setTimer(LINGER.toMillis(), _ -> request.connection().close());
        request.handler(null).endHandler(_ -> context.owner().cancelTimer(timer));
    }

    private boolean finish() {
        boolean first = !finished;
        finished = true;
        cancelBodyTimer();
        if (answerTimer != null) {
            context.owner().cancelTimer(answerTimer);
        }
        share.release();
        return first;
    }

    private void abandon() {
        finish();
        List<CompletableFuture<?>> pending;
        synchronized (this) {
            abandoned = true;
            pending = List.copyOf(tied);
        }
        pending.forEach(future -> future.cancel(false));
    }
}
