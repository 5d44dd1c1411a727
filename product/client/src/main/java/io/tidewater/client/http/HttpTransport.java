package io.tidewater.client.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.netty.buffer.Unpooled;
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
import io.tidewater.client.routing.Admission;
import io.tidewater.client.routing.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Carries calls over one WebSocket to each node. An instance has connections of its own but shares its thread with others, so a
 * process can hold thousands. Thread-safe.
 */
public final class HttpTransport implements Transport, AutoCloseable {
    /** A plain request gets no hello, so it names the process that it is meant for, and any other refuses it. */
    public static final String RUN_HEADER = "Tidewater-Run";

    private final LoopScheduler scheduler = LoopScheduler.shared();

    private final HttpHeaders headers = new DefaultHttpHeaders();
    private final Sockets sockets;
    private final Links links;
    private final Requests requests;

    public HttpTransport(HttpOptions options) {

        options.headers().forEach(headers::set);
        String token = options.token();
        if (token != null) {
            if (!token.chars().allMatch(c -> c > ' ' && c <= '~')) {
                throw new TidewaterException(ErrorCode.BAD_REQUEST, "a token is printable ASCII without spaces");
            }
            headers.set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
        }
        sockets = new Sockets(scheduler.loop(), options.caFile());
        links = new Links((address, receiver) -> new NodeSocket(address, sockets, headers, receiver), scheduler);
        requests = new Requests(sockets);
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
                    .set(headers)
                    .set(HttpHeaderNames.HOST, endpoint.authority())
                    .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
            String run = links.runAt(address);
            if (run != null) {
                request.headers().set(RUN_HEADER, run);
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
    }
}
