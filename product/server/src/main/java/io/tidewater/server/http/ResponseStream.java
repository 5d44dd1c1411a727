package io.tidewater.server.http;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A chunked response that blocks its writer while the reader is behind. Nothing goes out until a chunk is full,
 * so an early failure still gets a status and a sentence.
 */
public final class ResponseStream extends OutputStream {
    private static final int CHUNK_BYTES = 256 << 10;

    /** A reader that takes nothing for this long gives up its thread. */
    private static final Duration STALL_LIMIT = Duration.ofMinutes(5);

    private final Exchange exchange;
    private final HttpServerResponse response;
    private final String contentType;
    private boolean underWay;
    private Buffer chunk = Buffer.buffer();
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
                sendChunk();
            }
        }
    }

    /** Whether it is too late to answer with a status, and yet every write so far has been taken whole. */
    public boolean underWay() {
        return underWay;
    }

    /** The rest of the response, which may be all of it. */
    public Answer end() {
        return new Answer(200, contentType, chunk.getBytes());
    }

    /** One chunk is in flight while the next is filled. */
    private void sendChunk() {
        underWay = false;
        if (!exchange.await(previousSent.completeOnTimeout(false, STALL_LIMIT.toSeconds(), TimeUnit.SECONDS))) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "the client stopped reading");
        }
        Buffer full = chunk;
        var sent = new CompletableFuture<Boolean>();
        chunk = Buffer.buffer();
        previousSent = sent;
        underWay = true;
        exchange.eventLoop().execute(() -> {
            if (!response.headWritten()) {
                ResponseHeaders.describe(response.setChunked(true), contentType);
            }
            response.write(full).onComplete(outcome -> sent.complete(outcome.succeeded()));
        });
    }
}
