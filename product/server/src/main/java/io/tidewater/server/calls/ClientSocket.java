package io.tidewater.server.calls;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.tidewater.api.frame.Frame;
import io.tidewater.api.frame.FrameCodec;
import io.tidewater.api.frame.FrameReader;
import io.tidewater.api.frame.Pipe;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.http.FramePipe;
import io.tidewater.core.connection.Budget;
import io.tidewater.core.connection.Session;
import io.tidewater.core.connection.Sessions;
import io.tidewater.server.http.Upgraded;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Joins a WebSocket to its {@link Session}, and keeps the coding of large calls and replies off the event loop. */
final class ClientSocket extends FramePipe implements FrameReader.Sink, Upgraded {
    private final FrameCodec codec;
    private final Sessions.Port port;
    private final Function<Pipe, Session> opener;
    private final FrameReader reader;
    private @Nullable Session session;
    private boolean used;

    ClientSocket(FrameCodec codec, Sessions.Port port, Function<Pipe, Session> opener) {
        super(codec);
        this.codec = codec;
        this.port = port;
        this.opener = opener;
        this.reader = new FrameReader(codec, true, this);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        super.handlerAdded(context);
        session = opener.apply(this);
        context.channel().closeFuture().addListener(_ -> context.executor().execute(session()::closed));
    }

    @Override
    protected void read(ByteBuf bytes) {
        used = true;
        session().beginRead();
        try {
            reader.feed(bytes.nioBuffer());
        } catch (RuntimeException noFrames) {
            LoggerFactory.getLogger(ClientSocket.class).debug("A connection broke the protocol", noFrames);
            session().closed();
            context().writeAndFlush(new CloseWebSocketFrame(WebSocketCloseStatus.PROTOCOL_ERROR));
            close();
        }
        session().endRead(reader.isMidFrame());
    }

    /** A client that does not read its replies gets no more calls in. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void receive(Frame frame) {
        session().receive(frame);
    }

    @Override
    public boolean mayHold(int id, int bytes) {
        return session().mayHold(id, bytes);
    }

    @Override
    public void receiveLarge(Supplier<Frame> call) {
        CompletableFuture.supplyAsync(call, port.bulk())
                .whenCompleteAsync(
                        (frame, thrown) -> {
                            if (thrown != null) {
                                close();
                                return;
                            }
                            session().beginRead();
                            receive(frame);
                            session().endRead(reader.isMidFrame());
                        },
                        context().executor());
    }

    @Override
    public void write(Frame frame) {
        if (frame instanceof Frame.Answer(int id, Reply reply) && LargeReplies.isLarge(reply)) {
            CompletableFuture.supplyAsync(() -> LargeReplies.encode(reply, codec, codec::encode), port.bulk())
                    .exceptionally(thrown -> codec.encode(Reply.Failure.of(thrown)))
                    .thenAcceptAsync(
                            bytes -> sendInTurn(id, reply, bytes), context().executor());
        } else {
            super.write(frame);
        }
    }

    private void sendInTurn(int id, Reply reply, byte[] bytes) {
        if (!(reply instanceof Reply.Table table)) {
            sendAnswer(id, bytes);
            return;
        }
        Budget.Share share = port.clients().shareOf(LargeReplies.ownerOf(table));
        share.ask(
                bytes.length,
                () -> context().executor().execute(() -> sendAnswer(id, bytes).addListener(_ -> share.release())));
    }

    @Override
    public boolean hasBeenIdle() {
        boolean idle = !used && session().isIdle();
        used = false;
        return idle;
    }

    private Session session() {
        return Objects.requireNonNull(session);
    }
}
