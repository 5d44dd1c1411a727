package io.tidewater.server.http;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.memory.Budget;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.ArrayList;
import java.util.List;

/** A request's body as it arrives, within the size limit and the node's budget. Confined to its event loop. */
final class Body {
    private final Budget.Share share;
    private final List<Buffer> chunks = new ArrayList<>(2);
    private int size;

    /** Refuses from the headers alone when it can, before a sender who asked first has sent anything. */
    Body(HttpServerRequest request, Budget.Share share, boolean takesGzip) {
        this.share = share;
        String encoding = request.getHeader(HttpHeaders.CONTENT_ENCODING);
        if (encoding != null && !encoding.matches(takesGzip ? "(?i)identity|(x-)?gzip" : "(?i)identity")) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "send the body without a Content-Encoding" + (takesGzip ? ", or with gzip" : ""));
        }
        String declared = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        if (declared != null) {
            long length = Long.parseLong(declared);
            checkSize(length);
            share.expect(length);
        }
    }

    void add(Buffer chunk) {
        checkSize((long) size + chunk.length());
        share.addBytes(chunk.length());
        size += chunk.length();
        // A sender may cut a body into chunks of one byte, each of which would cost a hundred to hold.
        if (!chunks.isEmpty() && chunks.getLast().length() < 1024) {
            chunks.add(Buffer.buffer().appendBuffer(chunks.removeLast()).appendBuffer(chunk));
        } else {
            chunks.add(chunk);
        }
    }

    int size() {
        return size;
    }

    /** Gives up the chunks for one array. */
    byte[] join() {
        var whole = new byte[size];
        int at = 0;
        for (Buffer chunk : chunks) {
            chunk.getBytes(whole, at);
            at += chunk.length();
        }
        discard();
        return whole;
    }

    void discard() {
        chunks.clear();
    }

    private static void checkSize(long bytes) {
        if (bytes > Limits.MAX_REQUEST_BYTES) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a request body may have at most " + Limits.MAX_REQUEST_BYTES + " bytes; send smaller batches");
        }
    }
}
