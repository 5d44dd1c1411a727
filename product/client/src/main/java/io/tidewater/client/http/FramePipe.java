package io.tidewater.client.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.FrameCodec;
import io.tidewater.protocol.frame.Pipe;
import java.nio.ByteBuffer;

/** Frames in the binary messages of a WebSocket, at either end of it. */
public abstract class FramePipe extends BinarySocket implements Pipe, FrameCodec.Out {
    public static final String PATH = "/v1/connect";

    private final FrameCodec codec;

    protected FramePipe(FrameCodec codec, boolean atNode) {
        super(atNode);
        this.codec = codec;
    }

    @Override
    public void write(Frame frame) {
        codec.encode(frame, this);
    }

    @Override
    public final void put(byte[] bytes) {
        gather(ByteBuffer.wrap(bytes));
    }

    @Override
    public final void putRows(ByteBuffer rows) {
        gather(rows);
    }

    /** Sends a reply that is encoded already. The future ends when it has left. */
    protected final ChannelFuture sendAnswer(int id, byte[] reply) {
        FrameCodec.encodeAnswer(id, reply, this);
        flush();
        return context().writeAndFlush(Unpooled.EMPTY_BUFFER);
    }
}
