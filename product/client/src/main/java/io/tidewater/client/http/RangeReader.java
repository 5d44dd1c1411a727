package io.tidewater.client.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Reads ranges of signed URLs, a few at a time, on connections that close when they have been silent for a while. Thread-safe. */
public final class RangeReader {
    /** It covers the look-up of the name, which hangs where there is no way out. */
    private static final int CONNECT_SECONDS = 3;

    private static final int SILENT_SECONDS = 10;
    private static final int REQUESTS_AT_ONCE = 16;

    /** Reading all the JDK's authorities costs more than a small scan, so clients share the result. */
    private static final Map<List<Path>, Tls> TRUST = new ConcurrentHashMap<>();

    private final List<Path> authorities;
    private final Sockets sockets = new Sockets(new LoopScheduler(), NioSocketChannel::new, null);

    // Confined to the sockets' loop.
    private final Map<String, Queue<Connection>> idle = new HashMap<>();
    private final Queue<Read> waiting = new ArrayDeque<>();
    private int underWay;

    /** @param authorities PEM files to trust besides the JDK's */
    public RangeReader(List<Path> authorities) {
        this.authorities = authorities;
    }

    /** Fills the buffer with the bytes from {@code offset} on. Cancelling the future gives the request up. */
    public CompletableFuture<?> read(String url, long offset, ByteBuffer into) {
        var uri = URI.create(url);
        var endpoint = Endpoint.parse(uri.getScheme() + "://" + uri.getRawAuthority());
        Tls tls = endpoint.secure() ? TRUST.computeIfAbsent(authorities, Tls::alsoTrusting) : null;
        var read = new Read(uri, endpoint, offset, into);
        sockets.loop().execute(() -> {
            if (tls != null) {
                sockets.secureWith(tls);
            }
            waiting.add(read);
            startWaiting();
        });
        return read.done;
    }

    private void startWaiting() {
        while (underWay < REQUESTS_AT_ONCE && !waiting.isEmpty()) {
            Read read = waiting.remove();
            if (!read.done.isDone()) {
                underWay++;
                start(read);
                read.done.whenCompleteAsync(
                        (filled, thrown) -> {
                            read.abort();
                            underWay--;
                            startWaiting();
                        },
                        sockets.loop());
            }
        }
    }

    private void start(Read read) {
        String address = read.endpoint.toString();
        Queue<Connection> kept = idle.computeIfAbsent(address, any -> new ArrayDeque<>());
        if (!kept.isEmpty()) {
            kept.remove().begin(read.request(), read);
            return;
        }
        CompletableFuture<Channel> connecting = sockets.connect(address, read.endpoint);
        sockets.loop().schedule(Duration.ofSeconds(CONNECT_SECONDS), () -> connecting.cancel(false));
        connecting.whenComplete((channel, thrown) -> {
            if (thrown != null) {
                read.onFailure(new TidewaterException(ErrorCode.UNAVAILABLE, "cannot reach " + address, thrown));
            } else if (read.aborted()) {
                channel.close();
            } else {
                var connection = new Connection(address, channel, kept::add);
                channel.pipeline().addFirst(new IdleStateHandler(0, 0, SILENT_SECONDS) {
                    @Override
                    protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
                        context.close();
                    }
                });
                channel.pipeline().addLast(new HttpClientCodec(), connection);
                channel.closeFuture().addListener(closed -> kept.remove(connection));
                connection.begin(read.request(), read);
            }
        });
    }

    private static final class Read extends Exchange {
        final CompletableFuture<Boolean> done = new CompletableFuture<>();
        final Endpoint endpoint;
        private final URI uri;
        private final String span;
        private final ByteBuffer into;

        Read(URI uri, Endpoint endpoint, long offset, ByteBuffer into) {
            this.uri = uri;
            this.endpoint = endpoint;
            this.span = offset + "-" + (offset + into.remaining() - 1);
            this.into = into;
        }

        /** The signature covers the host as the URL spells it. */
        FullHttpRequest request() {
            var request = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1, HttpMethod.GET, uri.getRawPath() + "?" + uri.getRawQuery());
            request.headers()
                    .set(HttpHeaderNames.HOST, uri.getRawAuthority())
                    .set(HttpHeaderNames.RANGE, "bytes=" + span);
            return request;
        }

        @Override
        void onHead(HttpResponse head) {
            require(head.status().equals(HttpResponseStatus.PARTIAL_CONTENT)
                    && head.headers().get(HttpHeaderNames.CONTENT_RANGE, "").startsWith("bytes " + span + "/"));
        }

        @Override
        void onContent(ByteBuf content) {
            require(content.readableBytes() <= into.remaining());
            if (!done.isDone()) {
                into.put(content.nioBuffer());
            }
        }

        @Override
        void onEnd() {
            require(!into.hasRemaining());
            done.complete(true);
        }

        @Override
        void onFailure(TidewaterException cause) {
            done.completeExceptionally(cause);
        }

        private void require(boolean holds) {
            if (!holds && !done.isDone()) {
                onFailure(new TidewaterException(ErrorCode.UNAVAILABLE, endpoint + " did not answer with the range"));
            }
        }
    }
}
