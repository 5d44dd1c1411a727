package io.tidewater.client.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A response body that one thread reads while it arrives. A slow reader slows the sender, and a body that is cut short
 * throws a {@link TidewaterException} where it would have ended.
 */
public final class Download extends InputStream {
    private static final long MAX_BUFFERED_BYTES = 4 << 20;
    private static final byte[] END = new byte[0];

    private final String address;
    private final Executor loop;
    private final Receiver receiver = new Receiver();
    private final BlockingQueue<byte[]> chunks = new LinkedBlockingQueue<>();
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final CompletableFuture<Void> accepted = new CompletableFuture<>();
    private final CompletableFuture<Void> arrived = new CompletableFuture<>();
    private ByteArrayInputStream current = new ByteArrayInputStream(END);
    private volatile @Nullable TidewaterException failure;
    private volatile HttpHeaders headers = EmptyHttpHeaders.INSTANCE;

    Download(String address, Executor loop) {
        this.address = address;
        this.loop = loop;
    }

    /** A response that has come whole, in a call's reply. */
    public static Download of(byte[] body, Map<String, String> headers) {
        var download = new Download("a reply", Runnable::run);
        var all = new DefaultHttpHeaders();
        headers.forEach(all::set);
        download.headers = all;
        download.current = new ByteArrayInputStream(body);
        download.accepted.complete(null);
        download.receiver.onEnd();
        return download;
    }

    Exchange exchange() {
        return receiver;
    }

    /** Completes when the node begins a successful response, and fails with its refusal otherwise. */
    public CompletableFuture<Void> accepted() {
        return accepted;
    }

    /** A header of the response, once it is {@link #accepted}. */
    public @Nullable String header(String name) {
        return headers.get(name);
    }

    /** Completes when nothing more will come from the node. */
    public CompletableFuture<Void> arrived() {
        return arrived;
    }

    /** Whether the response was cut short, and not ended by its node. */
    public boolean broken() {
        return failure != null;
    }

    @Override
    public int read() throws InterruptedIOException {
        return fill() ? current.read() : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws InterruptedIOException {
        if (length == 0) {
            return 0;
        }
        return fill() ? current.read(into, offset, length) : -1;
    }

    private boolean fill() throws InterruptedIOException {
        if (current.available() > 0) {
            return true;
        }
        byte[] chunk;
        try {
            chunk = chunks.take();
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while reading from " + address);
        }
        if (chunk.length == 0) {
            chunks.add(END);
            TidewaterException cause = failure;
            if (cause != null) {
                throw cause;
            }
            return false;
        }
        long left = bufferedBytes.addAndGet(-chunk.length);
        if (left < MAX_BUFFERED_BYTES && left + chunk.length >= MAX_BUFFERED_BYTES) {
            loop.execute(() -> receiver.setReading(true));
        }
        current = new ByteArrayInputStream(chunk);
        return true;
    }

    /** Ends the request from any thread. The reader gets what has arrived, and then the cause. */
    public void fail(TidewaterException cause) {
        loop.execute(() -> {
            receiver.onFailure(cause);
            receiver.abort();
        });
    }

    @Override
    public void close() {
        fail(new TidewaterException(ErrorCode.BAD_REQUEST, "the response was closed"));
    }

    private final class Receiver extends Exchange {
        private final ByteArrayOutputStream refusalBody = new ByteArrayOutputStream();
        private @Nullable HttpResponse refusal;

        @Override
        void onHead(HttpResponse head) {
            if (head.status().equals(HttpResponseStatus.OK)) {
                headers = head.headers();
                accepted.complete(null);
            } else {
                refusal = head;
            }
        }

        @Override
        void onContent(ByteBuf content) {
            byte[] chunk = ByteBufUtil.getBytes(content);
            if (refusal != null) {
                refusalBody.writeBytes(chunk);
            } else if (chunk.length > 0) {
                if (bufferedBytes.addAndGet(chunk.length) >= MAX_BUFFERED_BYTES) {
                    setReading(false);
                }
                chunks.add(chunk);
            }
        }

        @Override
        void onEnd() {
            if (refusal != null) {
                onFailure(Faults.ofResponse(address, refusal, refusalBody.toByteArray()));
            } else if (arrived.complete(null)) {
                chunks.add(END);
            }
        }

        @Override
        void onFailure(TidewaterException cause) {
            if (arrived.complete(null)) {
                failure = cause;
                chunks.add(END);
                accepted.completeExceptionally(cause);
            }
        }
    }
}
