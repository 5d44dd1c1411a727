package io.tidewater.server.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONNECTION;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_KEY;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_VERSION;
import static io.netty.handler.codec.http.HttpHeaderNames.UPGRADE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.tidewater.client.http.FramePipe;
import io.tidewater.server.access.RequestHead;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks at a connection's first request before the HTTP server does. Every job of a burst begins with the same upgrade to a WebSocket,
 * and setting up an HTTP connection only to take it down again costs more than all of that job's calls. So an upgrade that has arrived
 * whole, and that the node accepts, is answered here, in the same write as the node's hello. Anything else goes to the HTTP server
 * untouched, which therefore words every refusal. See journal/decisions/server/upgrading-at-the-door.md.
 */
final class FirstRequest extends ChannelInboundHandlerAdapter {
    private static final ByteBuf UPGRADE_BEGINS = Unpooled.wrappedBuffer(("GET " + FramePipe.PATH).getBytes(US_ASCII));

    private final ChannelHandler httpServer;
    private final Connections connections;
    private final Supplier<@Nullable Dispatch> dispatch;
    private final Duration idleLimit;
    private @Nullable Future<?> idleTimer;

    /** {@code dispatch} gives null while the node is starting. */
    FirstRequest(
            ChannelHandler httpServer,
            Connections connections,
            Supplier<@Nullable Dispatch> dispatch,
            Duration idleLimit) {
        this.httpServer = httpServer;
        this.connections = connections;
        this.dispatch = dispatch;
        this.idleLimit = idleLimit;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        idleTimer = context.executor().schedule(() -> context.close(), idleLimit.toMillis(), TimeUnit.MILLISECONDS);
        connections.on(context.channel()).opened(context.channel());
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (idleTimer != null) {
            idleTimer.cancel(false);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        SocketFailures.log(failure);
        context.close();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        HttpRequest request = wholeUpgradeIn(context, bytes);
        Dispatch.Upgrade upgrade = request == null ? null : admit(context, request);
        if (request == null || upgrade == null) {
            context.pipeline().addLast(httpServer).remove(this);
            context.fireChannelRead(bytes);
            return;
        }
        bytes.release();
        context.write(
                Unpooled.wrappedBuffer(acceptance(request.headers().get(SEC_WEBSOCKET_KEY))), context.voidPromise());
        Upgraded socket = upgrade.socket().apply(context.channel().eventLoop());
        socket.grantedTo(upgrade.grant());
        context.pipeline().replace(this, null, socket).flush();
        Connections.OfLoop ofLoop = connections.on(context.channel());
        ofLoop.used(context.channel(), () -> true, upgrade.byPeer());
        ofLoop.upgraded(context.channel(), socket, upgrade.grant());
    }

    private Dispatch.@Nullable Upgrade admit(ChannelHandlerContext context, HttpRequest request) {
        Dispatch ready = dispatch.get();
        String scheme = context.pipeline().get(SslHandler.class) == null ? "http" : "https";
        return ready == null ? null : ready.upgradeOf(request.uri(), new RequestHead(scheme, request.headers()::get));
    }

    /** The request, if these bytes are one upgrade and nothing else. */
    private static @Nullable HttpRequest wholeUpgradeIn(ChannelHandlerContext context, ByteBuf bytes) {
        if (!ByteBufUtil.equals(bytes, bytes.readerIndex(), UPGRADE_BEGINS, 0, UPGRADE_BEGINS.readableBytes())) {
            return null;
        }
        // The decoder takes one byte at a time, which is quicker from the heap.
        ByteBuf unread = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(bytes));
        List<Object> parts = new HeadDecoder().partsOf(context, unread);
        boolean whole = !unread.isReadable() && parts.size() == 2 && parts.getLast() instanceof LastHttpContent;
        parts.forEach(ReferenceCountUtil::release);
        return whole && parts.getFirst() instanceof HttpRequest request && isPlainUpgrade(request) ? request : null;
    }

    private static boolean isPlainUpgrade(HttpRequest request) {
        HttpHeaders headers = request.headers();
        return request.decoderResult().isSuccess()
                && request.protocolVersion().equals(HttpVersion.HTTP_1_1)
                && headers.containsValue(CONNECTION, HttpHeaderValues.UPGRADE, true)
                && headers.contains(UPGRADE, HttpHeaderValues.WEBSOCKET, true)
                && headers.contains(SEC_WEBSOCKET_VERSION, "13", false)
                && headers.contains(SEC_WEBSOCKET_KEY)
                && headers.getAll(HOST).size() == 1
                && !headers.contains(SEC_WEBSOCKET_PROTOCOL);
    }

    /** See section 4.2.2 of RFC 6455. */
    private static byte[] acceptance(String key) {
        try {
            byte[] proof = MessageDigest.getInstance("SHA-1")
                    .digest((key + WebSocketServerHandshaker13.WEBSOCKET_13_ACCEPT_GUID).getBytes(US_ASCII));
            return ("HTTP/1.1 101 Switching Protocols\r\nupgrade: websocket\r\nconnection: upgrade\r\n"
                            + "sec-websocket-accept: " + Base64.getEncoder().encodeToString(proof) + "\r\n\r\n")
                    .getBytes(US_ASCII);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-1", e);
        }
    }

    /** Netty's decoder, used once and outside a pipeline. */
    private static final class HeadDecoder extends HttpRequestDecoder {
        List<Object> partsOf(ChannelHandlerContext context, ByteBuf bytes) {
            var parts = new ArrayList<>(2);
            try {
                decode(context, bytes, parts);
                handlerRemoved0(context);
            } catch (Exception unreadable) {
                SocketFailures.log(unreadable);
            }
            return parts;
        }
    }
}
