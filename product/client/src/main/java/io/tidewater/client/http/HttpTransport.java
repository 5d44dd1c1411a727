package io.tidewater.client.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import io.tidewater.client.link.Links;
import io.tidewater.protocol.frame.ProtocolVersion;
import io.tidewater.protocol.routing.Admission;
import io.tidewater.protocol.routing.Lanes;
import io.tidewater.protocol.routing.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Carries calls over one WebSocket to each node. An instance has connections of its own but shares its thread with others, so a
 * process can hold thousands. Thread-safe.
 */
public final class HttpTransport implements Transport, AutoCloseable {
    /** A plain request gets no hello, so it names the process that it is meant for, and any other refuses it. */
    public static final String RUN_HEADER = "Tidewater-Run";

    /** In its place, for a load balancer: some of the cluster's processes, of which whoever answers must know one. */
    public static final String RUNS_HEADER = "Tidewater-Runs";

    private final LoopScheduler scheduler;

    private final Supplier<HttpOptions> latest;
    private final Sockets sockets;
    private final Links links;
    private final Requests requests;
    private HttpOptions options;
    private HttpHeaders headers;

    public HttpTransport(HttpOptions options) {
        this(() -> options);
    }

    /** Asks for the options before each new connection. When it gets another object, it reads the CA file again. */
    public HttpTransport(Supplier<HttpOptions> latest) {
        this(latest, new LoopScheduler(), NioSocketChannel::new);
        scheduler.hold();
    }

    private HttpTransport(
            Supplier<HttpOptions> latest, LoopScheduler scheduler, ChannelFactory<? extends Channel> channels) {
        this.scheduler = scheduler;
        this.latest = latest;
        options = latest.get();
        headers = headersOf(options);
        sockets = new Sockets(scheduler, channels, options.authorities());
        links = new Links(
                (address, receiver) -> new NodeSocket(address, sockets, currentHeaders(), receiver), scheduler);
        requests = new Requests(sockets);
    }

    private static HttpHeaders headersOf(HttpOptions options) {
        var headers = new DefaultHttpHeaders();
        headers.set(ProtocolVersion.HEADER, ProtocolVersion.NEWEST.number());
        options.headers().forEach(headers::set);
        String token = options.token();
        if (token != null) {
            if (!token.chars().allMatch(c -> c > ' ' && c <= '~')) {
                throw new TidewaterException(ErrorCode.BAD_REQUEST, "a token is printable ASCII without spaces");
            }
            headers.set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
        }
        return headers;
    }

    @SuppressWarnings("ReferenceEquality") // Equal options may name a file whose contents have changed.
    private synchronized HttpHeaders currentHeaders() {
        HttpOptions now = latest.get();
        if (now != options) {
            headers = headersOf(now);
            if (now.authorities() != null) {
                sockets.secureWith(now.authorities());
            }
            options = now;
        }
        return headers;
    }

    /** Connections that run on a node's own socket thread, and end with it. {@code channels} must suit that thread. */
    public static Lanes lanesOn(
            LoopScheduler loop, ChannelFactory<? extends Channel> channels, Supplier<HttpOptions> options) {
        return new HttpTransport(options, loop, channels).links;
    }

    /**
     * Stops every client of this process for good, just before it exits. The JVM otherwise waits 300 ms for the threads
     * that are polling sockets.
     */
    public static void prepareToExit() {
        SharedLoop.parkAll();
    }

    /** The thread that runs this transport's sockets. A router on it passes nothing between threads. */
    public Scheduler scheduler() {
        return scheduler;
    }

    /** Whether waiting here for one of this transport's answers would wait for ever. */
    public boolean onOwnThread() {
        return scheduler.loop().inEventLoop();
    }

    @Override
    public CompletableFuture<List<Reply>> send(String address, List<Call<?>> calls) {
        return links.send(address, calls);
    }

    @Override
    public void watch(Watcher watcher) {
        links.watch(watcher);
    }

    @Override
    public void admitBy(Admission admission) {
        links.admitBy(admission);
    }

    /** Posts {@code body} as JSON, once, and streams the response. */
    public Download download(String address, String path, Object body) {
        var download = new Download(address, scheduler);
        scheduler.execute(() -> post(address, path, body, download.exchange()));
        return download;
    }

    private void post(String address, String path, Object body, Exchange exchange) {
        try {
            var endpoint = Endpoint.parse(address);
            byte[] bytes = Wire.JSON.writeValueAsBytes(body);
            var request = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1, HttpMethod.POST, endpoint.basePath() + path, Unpooled.wrappedBuffer(bytes));
            request.headers()
                    .set(currentHeaders())
                    .set(HttpHeaderNames.HOST, endpoint.authority())
                    .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
            String run = links.runAt(address);
            if (run != null) {
                request.headers().set(RUN_HEADER, run);
            } else if (!links.someRuns().isEmpty()) {
                request.headers().set(RUNS_HEADER, String.join(",", links.someRuns()));
            }
            requests.begin(address, endpoint, request, exchange);
        } catch (JsonProcessingException unencodable) {
            exchange.onFailure(
                    new TidewaterException(ErrorCode.BAD_REQUEST, unencodable.getOriginalMessage(), unencodable));
        } catch (RuntimeException thrown) {
            exchange.onFailure(TidewaterException.from(thrown));
        }
    }

    /** Drops every connection at once. Requests under way fail, with their outcome unknown. */
    @Override
    public void close() {
        links.close();
        scheduler.execute(sockets::close);
        scheduler.release();
    }
}
