package io.tidewater.client.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import io.tidewater.client.routing.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries calls as CBOR over HTTP/1.1. An instance has connections of its own but shares its thread with others, so a
 * process can hold thousands. Thread-safe.
 */
public final class HttpTransport implements Transport, AutoCloseable {
    static final String CBOR = "application/cbor";
    private static final String JSON = "application/json";

    private final LoopScheduler scheduler = new LoopScheduler();
    private final HttpOptions options;
    private final HttpHeaders headers = new DefaultHttpHeaders();
    private final Map<String, NodeConnections> nodes = new HashMap<>();
    private @Nullable Tls tls;
    private boolean closed;

    public HttpTransport(HttpOptions options) {
        this.options = options;
        headers.set("Tidewater-Routing", "direct");
        options.headers().forEach(headers::set);
        String token = options.token();
        if (token != null) {
            if (!token.chars().allMatch(c -> c > ' ' && c <= '~')) {
                throw new TidewaterException(ErrorCode.BAD_REQUEST, "a token is printable ASCII without spaces");
            }
            headers.set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
        }
        if (options.caFile() != null) {
            tls = new Tls(options.caFile());
        }
    }

    /**
     * Stops every client of this process for good, just before it exits. The JVM otherwise waits 300 ms for the threads
     * that are polling sockets.
     */
    public static void prepareToExit() {
        LoopScheduler.parkAll();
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
        var exchange = new CallExchange(address);
        exchange.replies.whenComplete((replies, thrown) -> {
            if (thrown != null) {
                scheduler.execute(exchange::abort);
            }
        });
        scheduler.execute(() -> post(address, "/v1/calls", CBOR, Wire.CBOR, new Wire.Request(calls), exchange));
        return exchange.replies;
    }

    /** Posts {@code body} as JSON, once, and streams the response. */
    public Download download(String address, String path, Object body) {
        var download = new Download(address, scheduler);
        scheduler.execute(() -> post(address, path, JSON, Wire.JSON, body, download.exchange()));
        return download;
    }

    private void post(String address, String path, String type, ObjectMapper mapper, Object body, Exchange exchange) {
        if (closed) {
            exchange.onFailure(new TidewaterException(ErrorCode.UNAVAILABLE, "the client is closed"));
            return;
        }
        try {
            NodeConnections node = nodes.computeIfAbsent(address, this::connectionsTo);
            if (!(body instanceof Wire.Request sent
                    && sent.calls().stream().allMatch(Call.GetRoutes.class::isInstance))) {
                node.keepOne();
            }
            byte[] bytes = mapper.writeValueAsBytes(body);
            var request = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1,
                    HttpMethod.POST,
                    node.endpoint().basePath() + path,
                    Unpooled.wrappedBuffer(bytes));
            request.headers()
                    .set(headers)
                    .set(HttpHeaderNames.HOST, node.endpoint().authority())
                    .set(HttpHeaderNames.CONTENT_TYPE, type)
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
            node.begin(request, exchange);
        } catch (JsonProcessingException unencodable) {
            exchange.onFailure(
                    new TidewaterException(ErrorCode.BAD_REQUEST, unencodable.getOriginalMessage(), unencodable));
        } catch (RuntimeException thrown) {
            exchange.onFailure(TidewaterException.from(thrown));
        }
    }

    private NodeConnections connectionsTo(String address) {
        var endpoint = Endpoint.parse(address);
        if (endpoint.secure() && tls == null) {
            tls = new Tls(options.caFile());
        }
        return new NodeConnections(address, endpoint, scheduler.loop(), endpoint.secure() ? tls : null);
    }

    /** Drops every connection at once. Requests under way fail, with their outcome unknown. */
    @Override
    public void close() {
        scheduler.execute(() -> {
            closed = true;
            nodes.values().forEach(NodeConnections::close);
        });
    }
}
