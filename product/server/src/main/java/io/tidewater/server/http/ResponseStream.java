package io.tidewater.server.http;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A chunked response. Writing never blocks, and the writer sends what it has written whenever it can wait. Nothing goes
 * out until a chunk is full, so an early failure still gets a status and a sentence. One thread at a time may use it.
 */
public final class ResponseStream extends OutputStream {
    private static final int CHUNK_BYTES = 256 << 10;
    private static final Duration MOMENT = Duration.ofMillis(250);

    /** A reader that takes nothing for this long is cut off. */
    private static final Duration STALL_LIMIT = Duration.ofMinutes(5);

    private final Exchange exchange;
    private final HttpServerResponse response;
    private final String contentType;
    private boolean underWay;
    private final Queue<Buffer> full = new ArrayDeque<>();
    private Buffer chunk = Buffer.buffer();
    private Duration stalled = Duration.ZERO;
    private CompletableFuture<Boolean> previousSent = CompletableFuture.completedFuture(true);

    ResponseStream(Exchange exchange, HttpServerRequest request, String contentType) {
        if (request.version() == HttpVersion.HTTP_1_0) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "use HTTP/1.1: in HTTP/1.0 a response that is cut short looks complete");
        }
        this.exchange = exchange;
        this.response = request.response();
        this.contentType = contentType;
    }

    /** Call it before anything is sent. */
    public void setHeader(String name, String value) {
        exchange.eventLoop().execute(() -> response.putHeader(name, value));
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        for (int done = 0; done < length; ) {
            int count = Math.min(length - done, CHUNK_BYTES - chunk.length());
            chunk.appendBytes(bytes, offset + done, count);
            done += count;
            if (chunk.length() == CHUNK_BYTES) {
                full.add(chunk);
                chunk = Buffer.buffer(CHUNK_BYTES);
            }
        }
    }

    /** Whether it is too late to answer with a status, and yet every write so far has been taken whole. */
    public boolean underWay() {
        return underWay;
    }

    public long unsentBytes() {
        return (full.size() + 2L) * CHUNK_BYTES;
    }

    /** Sends the full chunks, and says whether the reader took them all without keeping the writer waiting for long. */
    public boolean sendForAMoment() {
        long deadline = System.nanoTime() + MOMENT.toNanos();
        while (!full.isEmpty()) {
            // One chunk is in flight while the next is filled.
            var sent = previousSent.copy().completeOnTimeout(false, deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (exchange.await(sent)) {
                stalled = Duration.ZERO;
                send(full.remove());
            } else {
                stalled = stalled.plus(MOMENT);
                if (stalled.compareTo(STALL_LIMIT) > 0 || !previousSent.getNow(true)) {
                    throw giveUp("the client stopped reading");
                }
                return false;
            }
        }
        return true;
    }

    /** What to throw to cut off a reader that would not take an explanation either. */
    public TidewaterException giveUp(String reason) {
        underWay = false;
        return new TidewaterException(ErrorCode.UNAVAILABLE, reason);
    }

    /** Sends all but the last of the response, which may be all of it, and gives that. */
    public Answer end() {
        while (!sendForAMoment()) {
            exchange.checkConnected();
        }
        return new Answer(200, contentType, chunk.getBytes());
    }

    private void send(Buffer bytes) {
        var sent = new CompletableFuture<Boolean>();
        previousSent = sent;
        underWay = true;
        exchange.eventLoop().execute(() -> {
            if (!response.headWritten()) {
                ResponseHeaders.describe(response.setChunked(true), contentType);
            }
            response.write(bytes).onComplete(outcome -> sent.complete(outcome.succeeded()));
        });
    }
}
