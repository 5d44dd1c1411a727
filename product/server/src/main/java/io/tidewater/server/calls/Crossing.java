package io.tidewater.server.calls;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.atomic.LongAdder;

/**
 * The connections that one kind of caller has opened to this node from other zones. It stands next to each socket, below TLS, and
 * counts the bytes both ways, so the nodes' counts add up to what has crossed. Thread-safe.
 */
@ChannelHandler.Sharable
public final class Crossing extends ChannelDuplexHandler {
    private final LongAdder bytes = new LongAdder();
    private final boolean compressed;

    Crossing(boolean compressed) {
        this.compressed = compressed;
    }

    public long bytes() {
        return bytes.sum();
    }

    boolean isCompressed() {
        return compressed;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        count(message);
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        count(message);
        context.write(message, promise);
    }

    private void count(Object message) {
        if (message instanceof ByteBuf buffer) {
            bytes.add(buffer.readableBytes());
        }
    }
}
