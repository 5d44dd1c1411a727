package io.tidewater.server.calls;

import io.netty.channel.ChannelHandlerContext;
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
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Upgraded;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Joins a WebSocket to its {@link Session}, and keeps the coding of large calls and replies off the event loop. */
final class ClientSocket extends FramePipe implements FrameReader.Sink, Upgraded {
    private final FrameCodec codec;
    private final boolean peer;
    private final Sessions.Port port;
    private final Function<Pipe, Session> opener;
    private final FrameReader reader;
    private @Nullable Session session;
    private boolean used;

    ClientSocket(FrameCodec codec, boolean peer, Sessions.Port port, Function<Pipe, Session> opener) {
        super(codec, true);
        this.codec = codec;
        this.peer = peer;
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
    protected void read(ByteBuffer bytes) {
        used = true;
        session().beginRead();
        try {
            reader.feed(bytes);
        } catch (RuntimeException noFrames) {
            LoggerFactory.getLogger(ClientSocket.class).debug("A connection broke the protocol", noFrames);
            session().closed();
            close(WebSocketCloseStatus.PROTOCOL_ERROR);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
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
                                close(WebSocketCloseStatus.PROTOCOL_ERROR);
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
            // A peer's scans have their own bound, and must not wait behind this node's writers.
            long bytes = peer && reply instanceof Reply.TabletView ? 0 : LargeReplies.weigh(reply);
            Budget.Share share = port.clients().shareOf(LargeReplies.ownerOf(reply, this));
            share.askUnlessSmall(bytes, () -> sendLarge(id, reply).whenComplete((_, _) -> share.release()));
        } else {
            super.write(frame);
        }
    }

    /** Ends when the reply has left, or never will. */
    private CompletableFuture<Void> sendLarge(int id, Reply reply) {
        return CompletableFuture.supplyAsync(
                        () -> context().channel().isActive()
                                ? LargeReplies.encode(reply, codec, codec::encode)
                                : new byte[0],
                        port.bulk())
                .exceptionally(thrown -> codec.encode(Reply.Failure.of(thrown)))
                .thenComposeAsync(
                        bytes -> {
                            var left = new CompletableFuture<Void>();
                            var tooSlow = context()
                                    .executor()
                                    .schedule(() -> close(), Exchange.BODY_DEADLINE.toSeconds(), TimeUnit.SECONDS);
                            sendAnswer(id, bytes).addListener(_ -> {
                                tooSlow.cancel(false);
                                left.complete(null);
                            });
                            return left;
                        },
                        context().executor());
    }

    @Override
    public boolean hasBeenIdle() {
        boolean idle = !used && session().isIdle();
        used = false;
        return idle;
    }

    @Override
    public void close() {
        close(WebSocketCloseStatus.ENDPOINT_UNAVAILABLE);
    }

    private Session session() {
        return Objects.requireNonNull(session);
    }
}
