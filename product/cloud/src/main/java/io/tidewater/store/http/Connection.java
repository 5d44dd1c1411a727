package io.tidewater.store.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.tidewater.api.bytes.Body;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection to the store, which carries one exchange at a time. Runs on its channel's loop. */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    /** A large body goes out in slices, so that little of it is held encrypted and others get a turn between them. */
    static final int SLICE_BYTES = 256 << 10;

    /**
     * A request, and where its answer goes. Cancelling the answer abandons the request.
     *
     * @param pause called before the body's last byte, which waits for its future
     */
    record Exchange(
            RequestHead request,
            Body body,
            @Nullable Supplier<CompletableFuture<?>> pause,
            CompletableFuture<Answer> answer,
            Meter meter) {}

    private static final long WORTH_ASKING_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Reading this much of an answer that nobody wants costs less than a new connection. */
    private static final long MOST_UNWANTED_BYTES = 64 << 10;

    private final Channel channel;
    private final InetAddress address;
    private final Consumer<Connection> onFree;
    private @Nullable Exchange exchange;
    private @Nullable HttpResponse head;
    private byte[] received = Answer.NO_BODY;
    private int receivedBytes;
    private boolean sentWhole;
    private long activeNanos = System.nanoTime();

    /** {@code onFree} is told each time that the connection can take another exchange. */
    Connection(Channel channel, InetAddress address, Consumer<Connection> onFree) {
        this.channel = channel;
        this.address = address;
        this.onFree = onFree;
    }

    Channel channel() {
        return channel;
    }

    InetAddress address() {
        return address;
    }

    /** Since a byte last came or went. */
    long quietNanos() {
        return System.nanoTime() - activeNanos;
    }

    /** The kernel takes megabytes of a body at once, so on a slow link only it knows that they are still going out. */
    void askKernel() {
        if (exchange != null
                && exchange.body().size() > 0
                && quietNanos() > WORTH_ASKING_NANOS
                && channel instanceof EpollSocketChannel socket
                && socket.isActive()) {
            EpollTcpInfo tcp = socket.tcpInfo();
            // Data alone may be sent again into a cut link, and acknowledgements alone come from a peer that reads
            // nothing.
            long quiet = TimeUnit.MILLISECONDS.toNanos(Math.max(tcp.lastDataSent(), tcp.lastAckRecv()));
            // Some sandboxes give zero for every figure.
            if (quiet > 0 && quiet < quietNanos()) {
                movedAt(System.nanoTime() - quiet);
            }
        }
    }

    private void movedAt(long nanos) {
        activeNanos = nanos;
        if (exchange != null) {
            exchange.meter().movedAt(nanos);
        }
    }

    boolean carries(Exchange some) {
        return exchange != null && exchange.equals(some);
    }

    /** The request has been handed over whole, and nothing has come back. */
    boolean onlyAwaitsAnswer() {
        return sentWhole && head == null;
    }

    void close() {
        channel.close();
    }

    /** What goes before this in the channel's pipeline. An answer to HEAD has no body, whatever its headers say. */
    HttpResponseDecoder newDecoder() {
        return new HttpResponseDecoder(new HttpDecoderConfig().setMaxChunkSize(SLICE_BYTES)) {
            @Override
            protected boolean isContentAlwaysEmpty(HttpMessage message) {
                return isHead(exchange) || super.isContentAlwaysEmpty(message);
            }
        };
    }

    private static boolean isHead(@Nullable Exchange some) {
        return some != null && some.request().method().equals(HttpMethod.HEAD);
    }

    /** The head and the first slice share a buffer, so a small request is one TLS record and one system call. */
    void send(Exchange next, byte[] encodedHead) {
        exchange = next;
        sentWhole = false;
        write(next, encodedHead, 0);
    }

    private void write(Exchange sending, byte[] before, int from) {
        movedAt(System.nanoTime());
        int last = sending.body().size() - 1;
        var pause = from < last ? sending.pause() : null;
        int length = Math.min(SLICE_BYTES, (pause == null ? last + 1 : last) - from);
        ByteBuf slice;
        try {
            slice = copyOf(before, sending.body(), from, length);
        } catch (IllegalStateException released) {
            // Another attempt has ended the request. The store drops a body that is cut short.
            fail(released);
            return;
        }
        if (from + length == sending.body().size()) {
            sentWhole = true;
            channel.writeAndFlush(slice, channel.voidPromise());
            return;
        }
        channel.writeAndFlush(slice).addListener(written -> {
            Runnable rest = () -> {
                if (carries(sending)) {
                    write(sending, Answer.NO_BODY, from + length);
                }
            };
            if (!written.isSuccess()) {
                fail(written.cause());
            } else if (pause != null && from + length == last) {
                pause.get().thenRunAsync(rest, channel.eventLoop());
            } else {
                channel.eventLoop().execute(rest);
            }
        });
    }

    /** The socket and TLS both want native memory, so this copy only takes the place of theirs. */
    private ByteBuf copyOf(byte[] before, Body body, int from, int length) {
        int size = before.length + length;
        ByteBuf slice = channel.alloc().directBuffer(size, size).writeBytes(before);
        try {
            body.copyTo(from, slice.nioBuffer(before.length, length));
        } catch (RuntimeException e) {
            slice.release();
            throw e;
        }
        return slice.writerIndex(size);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        movedAt(System.nanoTime());
        if (exchange == null || part.decoderResult().isFailure()) {
            fail(new IOException(
                    "the store's reply cannot be read", part.decoderResult().cause()));
            return;
        }
        if (part instanceof HttpResponse response && response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            head = response;
            long length = isHead(exchange) ? 0 : HttpUtil.getContentLength(response, 0L);
            if (exchange.answer().isDone() && length > MOST_UNWANTED_BYTES) {
                fail(new CancellationException());
                return;
            }
            received = new byte[Math.toIntExact(length)];
            receivedBytes = 0;
            exchange.meter().announce(received.length);
        }
        if (head != null && part instanceof HttpContent content) {
            receive(content.content());
            if (part instanceof LastHttpContent) {
                finish(exchange, head);
            }
        }
    }

    private void receive(ByteBuf chunk) {
        int length = chunk.readableBytes();
        if (receivedBytes + length > received.length) {
            received = Arrays.copyOf(received, Math.max(receivedBytes + length, 2 * received.length));
        }
        chunk.readBytes(received, receivedBytes, length);
        receivedBytes += length;
    }

    private void finish(Exchange ended, HttpResponse response) {
        byte[] body = receivedBytes == received.length ? received : Arrays.copyOf(received, receivedBytes);
        exchange = null;
        head = null;
        received = Answer.NO_BODY;
        // A refusal can come before the whole body has gone, which leaves the connection of no further use.
        if (sentWhole && HttpUtil.isKeepAlive(response) && channel.isActive()) {
            onFree.accept(this);
        } else {
            close();
        }
        var answer = new Answer(response.status().code(), response.headers(), body);
        // After the other connections have been read, so that one waking of the next thread serves all their answers.
        channel.eventLoop().execute(() -> ended.answer().complete(answer));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (exchange != null) {
            fail(new EOFException("the store closed the connection before it had answered"));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
    }

    private void fail(Throwable cause) {
        Exchange failed = exchange;
        exchange = null;
        close();
        if (failed != null) {
            failed.answer().completeExceptionally(cause);
        }
    }
}
