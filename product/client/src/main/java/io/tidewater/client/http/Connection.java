package io.tidewater.client.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.EOFException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection, which carries one exchange at a time. */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private final String address;
    private final Channel channel;
    private final Consumer<Connection> onIdle;
    private @Nullable Exchange exchange;
    private boolean keepAlive;
    private long idleSinceNanos;

    Connection(String address, Channel channel, Consumer<Connection> onIdle) {
        this.address = address;
        this.channel = channel;
        this.onIdle = onIdle;
    }

    Channel channel() {
        return channel;
    }

    long idleNanos() {
        return System.nanoTime() - idleSinceNanos;
    }

    void begin(FullHttpRequest request, Exchange next) {
        exchange = next;
        next.attach(channel);
        channel.writeAndFlush(request).addListener(sent -> {
            if (!sent.isSuccess()) {
                fail(sent.cause());
            }
        });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        Exchange current = exchange;
        if (current == null || part.decoderResult().isFailure()) {
            fail(part.decoderResult().cause());
            return;
        }
        if (part instanceof HttpResponse head) {
            keepAlive = HttpUtil.isKeepAlive(head);
            current.onHead(head);
        }
        if (part instanceof HttpContent content) {
            current.onContent(content.content());
        }
        if (part instanceof LastHttpContent) {
            current.setReading(true);
            current.attach(null);
            exchange = null;
            if (keepAlive && channel.isActive()) {
                idleSinceNanos = System.nanoTime();
                onIdle.accept(this);
            } else {
                channel.close();
            }
            current.onEnd();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(new EOFException("it was closed before the response ended"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
    }

    private void fail(Throwable cause) {
        Exchange current = exchange;
        exchange = null;
        channel.close();
        if (current != null) {
            current.onFailure(Faults.ofConnection(address, cause));
        }
    }
}
