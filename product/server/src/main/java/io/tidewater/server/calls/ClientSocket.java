package io.tidewater.server.calls;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.http.FramePipe;
import io.tidewater.core.connection.Session;
import io.tidewater.core.connection.Sessions;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.FrameCodec;
import io.tidewater.protocol.frame.FrameReader;
import io.tidewater.protocol.frame.Pipe;
import io.tidewater.protocol.frame.ProtocolVersion;
import io.tidewater.server.access.Grant;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.SocketFailures;
import io.tidewater.server.http.Upgraded;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Joins a WebSocket to its {@link Session}, and keeps the coding of large calls and replies off the event loop. */
final class ClientSocket extends FramePipe implements FrameReader.Sink, Upgraded {
    /** Descriptions that may wait for memory on one connection. */
    private static final int MOST_WAITING = 256;

    /** What all connections keep between calls. There is one budget because there is one heap. */
    static final Budget BINDINGS = Budget.of(MemoryUse.BINDINGS, 0);

    private final FrameCodec codec;
    private final ProtocolVersion version;
    private final boolean ofPeer;
    private final @Nullable Crossing crossing;
    private final Sessions.Port port;
    private final Function<Pipe, Session> opener;
    private final FrameReader reader;

    /** A large call that is being decoded, and the frames that came behind it. */
    private final Queue<CompletableFuture<Frame>> inLine = new ArrayDeque<>();

    private @Nullable Session session;
    private Grant grant = Grant.NOTHING;
    private long heardNanos = System.nanoTime();
    private int waiting;

    ClientSocket(
            FrameCodec codec,
            ProtocolVersion version,
            boolean ofPeer,
            @Nullable Crossing crossing,
            Sessions.Port port,
            Function<Pipe, Session> opener) {
        super(codec, true);
        this.codec = codec;
        this.version = version;
        this.ofPeer = ofPeer;
        this.crossing = crossing;
        this.port = port;
        this.opener = opener;
        this.reader = new FrameReader(codec, true, this);
    }

    @Override
    public void grantedTo(Grant granted) {
        grant = granted;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        super.handlerAdded(context);
        if (crossing != null) {
            context.pipeline().addFirst(crossing);
            if (crossing.isCompressed()) {
                compress();
            }
        }
        session = opener.apply(this);
        session.speaks(version);
        session.servesToken(grant, BINDINGS);
        context.channel().closeFuture().addListener(_ -> context.executor().execute(session()::closed));
    }

    @Override
    protected void read(ByteBuffer bytes) {
        heardNanos = System.nanoTime();
        session().beginRead();
        try {
            reader.feed(bytes);
        } catch (RuntimeException noFrames) {
            hangUp(noFrames);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        session().endRead(reader.isMidFrame());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        SocketFailures.log(failure);
        close();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        paceReading();
    }

    @Override
    public void receive(Frame frame) {
        if (inLine.isEmpty()) {
            session().receive(checked(frame));
        } else {
            inLine.add(CompletableFuture.completedFuture(frame instanceof Frame.Append append ? append.kept() : frame));
        }
    }

    @Override
    public boolean mayHold(int id, int bytes) {
        return session().mayHold(id, bytes);
    }

    @Override
    public void receiveLarge(Supplier<Frame> call) {
        CompletableFuture<Frame> decoded = CompletableFuture.supplyAsync(call, port.bulk());
        inLine.add(decoded);
        paceReading();
        decoded.whenCompleteAsync((_, _) -> receiveDecoded(), context().executor());
    }

    private Frame checked(Frame frame) {
        return ofPeer ? frame : version.fromClient(frame);
    }

    private void receiveDecoded() {
        session().beginRead();
        while (!inLine.isEmpty() && inLine.element().isDone()) {
            try {
                session().receive(checked(inLine.remove().join()));
            } catch (RuntimeException noFrame) {
                hangUp(noFrame);
            }
        }
        session().endRead(reader.isMidFrame());
        paceReading();
    }

    /** A client that does not read its replies gets no more calls in. Nor do frames pile up in line, outside any budget. */
    private void paceReading() {
        context()
                .channel()
                .config()
                .setAutoRead(inLine.isEmpty() && context().channel().isWritable());
    }

    private void hangUp(RuntimeException why) {
        SocketFailures.log(why);
        session().closed();
        close(WebSocketCloseStatus.PROTOCOL_ERROR);
    }

    @Override
    public void close() {
        close(WebSocketCloseStatus.ENDPOINT_UNAVAILABLE);
    }

    @Override
    public void write(Frame frame) {
        if (frame instanceof Frame.Answer(int id, Reply reply)) {
            long bytes = ReplyMemory.sizeOf(reply);
            if (bytes > ReplyMemory.FREE_BYTES) {
                sendWithinBudget(id, reply, bytes);
                return;
            }
        }
        super.write(version.toClient(frame));
    }

    private void sendWithinBudget(int id, Reply reply, long bytes) {
        Budget.Share share = ReplyMemory.shareOf(grant, this, reply);
        if (ReplyMemory.tryAdd(share, this, bytes)) {
            encode(id, reply, share);
        } else if (reply instanceof Reply.Table && waiting < MOST_WAITING) {
            waiting++;
            ReplyMemory.await(share, bytes)
                    .thenAcceptAsync(
                            granted -> {
                                waiting--;
                                if (granted && context().channel().isActive()) {
                                    encode(id, reply, share);
                                } else {
                                    share.release();
                                    sendAnswer(id, codec.encode(ReplyMemory.NO_ROOM));
                                }
                            },
                            context().executor());
        } else {
            super.write(new Frame.Answer(id, ReplyMemory.NO_ROOM));
        }
    }

    private void encode(int id, Reply reply, Budget.Share share) {
        if (!LargeReplies.isLarge(reply)) {
            super.write(new Frame.Answer(id, reply));
            holdUntilSent(sendAll(), ReplyMemory.sizeOf(reply), share);
            return;
        }
        CompletableFuture.supplyAsync(() -> LargeReplies.encode(reply, codec, codec::encode), port.bulk())
                .exceptionally(thrown -> codec.encode(Reply.Failure.of(thrown)))
                .thenAcceptAsync(
                        bytes -> holdUntilSent(sendAnswer(id, bytes), bytes.length, share),
                        context().executor());
    }

    private ChannelFuture sendAll() {
        flush();
        return context().writeAndFlush(Unpooled.EMPTY_BUFFER);
    }

    /** The time allows for all that is queued before the reply. An orderly close would wait for that to be taken. */
    private void holdUntilSent(ChannelFuture sent, long bytes, Budget.Share share) {
        sent.addListener(_ -> share.release());
        if (!sent.isDone()) {
            Duration time = Exchange.timeToSend(
                    Math.max(bytes, Math.min(context().channel().bytesBeforeWritable(), 1 << 30)));
            Runnable cut = () -> context().pipeline().firstContext().close();
            var timer = context().executor().schedule(cut, time.toMillis(), TimeUnit.MILLISECONDS);
            sent.addListener(_ -> timer.cancel(false));
        }
    }

    @Override
    public boolean isIdle() {
        return session().isIdle();
    }

    @Override
    public Duration quietFor() {
        return Duration.ofNanos(System.nanoTime() - heardNanos);
    }

    private Session session() {
        return Objects.requireNonNull(session);
    }
}
