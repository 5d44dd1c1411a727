package io.tidewater.client.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.FrameCodec;
import io.tidewater.protocol.frame.Pipe;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Frames in the binary messages of a WebSocket, at either end of it. It goes behind Netty's WebSocket codec. */
public abstract class FramePipe extends ChannelInboundHandlerAdapter implements Pipe {
    public static final String PATH = "/v1/connect";
    public static final int MAX_MESSAGE_BYTES = 256 << 10;

    /** Small enough that a message is soon whole on a slow link, since only then does the other end hear of it. */
    static final int MESSAGE_BYTES = 32 << 10;

    private final FrameCodec codec;
    private final Consumer<byte[]> out = this::put;
    private @Nullable ChannelHandlerContext context;
    private @Nullable ByteBuf gathered;

    protected FramePipe(FrameCodec codec) {
        this.codec = codec;
    }

    /** The buffer is only lent. */
    protected abstract void read(ByteBuf bytes);

    /** How many bytes {@link #messagesOf} takes at once. */
    int mostGathered() {
        return MESSAGE_BYTES;
    }

    /** What to write down the channel for these bytes, which it takes over. */
    Object messagesOf(ByteBuf bytes) {
        return new BinaryWebSocketFrame(bytes);
    }

    protected final ChannelHandlerContext context() {
        return Objects.requireNonNull(context);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext removed) {
        if (gathered != null) {
            gathered.release();
            gathered = null;
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext from, Object message) {
        if (message instanceof BinaryWebSocketFrame || message instanceof ContinuationWebSocketFrame) {
            ByteBuf bytes = ((WebSocketFrame) message).content();
            try {
                read(bytes);
            } finally {
                bytes.release();
            }
        } else {
            from.fireChannelRead(message);
        }
    }

    @Override
    public void write(Frame frame) {
        codec.encode(frame, out);
    }

    /** Sends a reply that is encoded already. The future ends when it has left. */
    protected final ChannelFuture sendAnswer(int id, byte[] reply) {
        FrameCodec.encodeAnswer(id, reply, out);
        endMessage();
        return context().writeAndFlush(Unpooled.EMPTY_BUFFER);
    }

    @Override
    public void flush() {
        endMessage();
        context().flush();
    }

    @Override
    public void close() {
        if (context != null) {
            context.close();
        }
    }

    private void put(byte[] bytes) {
        if (!context().channel().isActive()) {
            return;
        }
        for (int at = 0; at < bytes.length; ) {
            if (gathered == null) {
                gathered = context().alloc().ioBuffer(Math.min(mostGathered(), Math.max(256, bytes.length - at)));
            }
            int count = Math.min(bytes.length - at, mostGathered() - gathered.readableBytes());
            gathered.writeBytes(bytes, at, count);
            at += count;
            if (gathered.readableBytes() == mostGathered()) {
                endMessage();
            }
        }
    }

    private void endMessage() {
        ByteBuf message = gathered;
        gathered = null;
        if (message != null) {
            context().write(messagesOf(message));
        }
    }
}
