package io.tidewater.client.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Either end of an open WebSocket (RFC 6455), as a stream of bytes. Netty's codec would gather each message, copy it and
 * unmask it through checked accessors, for a tenth of an append's cost (journal/decisions/speed/websocket-in-place.md). Here bytes are unmasked
 * where they lie and passed on as they come, so a message of any length takes no memory.
 */
public abstract class BinarySocket extends ChannelInboundHandlerAdapter {
    private static final int CONTINUATION = 0;
    private static final int TEXT = 1;
    private static final int BINARY = 2;
    private static final int CLOSE = 8;
    private static final int PING = 9;
    private static final int PONG = 10;

    /** In a header's first byte it ends the message, and in the second it says that there is a mask. */
    private static final int HIGH_BIT = 0x80;

    /** The first reserved bit of a header, which marks a message that is part of a {@link SocketCompression}. */
    private static final int COMPRESSED = 0x40;

    private static final int LONGEST_SHORT = 125;
    private static final int TWO_BYTES_FOLLOW = 126;

    /** Room before a message for its longest header. */
    private static final int HEADROOM = 8;

    /** With its header, a full message is two whole TLS records. */
    private static final int MESSAGE_BYTES = (32 << 10) - HEADROOM;

    /** Always inlined. A node's compiler leaves several calls in each of a buffer's own accessors. */
    private static final VarHandle WORD = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final boolean atNode;
    private @Nullable ChannelHandlerContext context;
    private @Nullable ByteBuf gathered;
    private @Nullable SocketCompression compression;
    private boolean followsCompression;
    private int lastMessageBytes;
    private boolean ended;
    private boolean midMessage;

    // The WebSocket frame that is being read.
    private int headerRead;
    private int lengthEnd;
    private int first;
    private long length;
    private int mask;
    private long unread;
    private @Nullable ByteBuffer ping;

    /** Only what a client sends is masked. */
    protected BinarySocket(boolean atNode) {
        this.atNode = atNode;
    }

    /** The buffer is only lent. */
    protected abstract void read(ByteBuffer bytes);

    /** Compresses every message from now on, and takes compressed ones. Only for a peer that has said it can read them. */
    protected final void compress() {
        compression = new SocketCompression();
    }

    /** Has this end {@link #compress} as soon as the other does. */
    protected final void followCompression() {
        followsCompression = true;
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
        ended = true;
        if (gathered != null) {
            gathered.release();
            gathered = null;
        }
        if (compression != null) {
            compression.close();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext from, Object message) {
        ByteBuf lent = (ByteBuf) message;
        try {
            ByteBuffer bytes = lent.nioBuffer();
            while (!ended && bytes.hasRemaining()) {
                if (unread == 0) {
                    readHeader(Byte.toUnsignedInt(bytes.get()));
                } else {
                    readPayload(bytes);
                }
            }
        } finally {
            lent.release();
        }
    }

    /** Queues what remains of the bytes until the next {@link #flush}, and leaves their position as it is. */
    protected final void gather(ByteBuffer bytes) {
        int start = bytes.position();
        int end = bytes.limit();
        for (int at = start; at < end && !ended; ) {
            if (gathered == null) {
                // Growing a buffer copies it.
                gathered = newMessage(Math.min(MESSAGE_BYTES, Math.max(2 * lastMessageBytes, end - at)));
            }
            int count = Math.min(end - at, MESSAGE_BYTES - gathered.readableBytes());
            if (bytes.hasArray()) {
                gathered.writeBytes(bytes.array(), bytes.arrayOffset() + at, count);
            } else {
                gathered.writeBytes(bytes.limit(at + count).position(at));
                bytes.limit(end).position(start);
            }
            at += count;
            if (gathered.readableBytes() == MESSAGE_BYTES) {
                endMessage();
            }
        }
    }

    public final void flush() {
        endMessage();
        context().flush();
    }

    /** Tells the other end why, and does not wait for its answer. */
    protected final void close(WebSocketCloseStatus why) {
        if (!ended && context().channel().isActive()) {
            endMessage();
            send(CLOSE, newMessage(Short.BYTES).writeShort(why.code()));
            ended = true;
            context().flush().close();
        }
    }

    private void readHeader(int next) {
        int at = headerRead++;
        if (at == 0) {
            first = next;
            return;
        } else if (at == 1) {
            int brief = next & ~HIGH_BIT;
            lengthEnd = 2 + (brief <= LONGEST_SHORT ? 0 : brief == TWO_BYTES_FOLLOW ? Short.BYTES : Long.BYTES);
            length = brief <= LONGEST_SHORT ? brief : 0;
            if ((next >= HIGH_BIT) != atNode) {
                close(WebSocketCloseStatus.PROTOCOL_ERROR);
                return;
            }
        } else if (at < lengthEnd) {
            length = length << Byte.SIZE | next;
        } else {
            mask = mask << Byte.SIZE | next;
        }
        if (headerRead == lengthEnd + (atNode ? Integer.BYTES : 0)) {
            headerRead = 0;
            beginPayload();
        }
    }

    private void beginPayload() {
        boolean compressed = first == (HIGH_BIT | COMPRESSED | BINARY);
        if (compressed && compression == null && followsCompression) {
            compress();
        }
        int kind = compressed && compression != null ? BINARY : first & ~HIGH_BIT;
        boolean control = kind >= CLOSE && kind <= PONG && first >= HIGH_BIT && length <= LONGEST_SHORT;
        unread = length;
        if (length < 0 || !(control || (kind <= BINARY && midMessage == (kind == CONTINUATION)))) {
            close(WebSocketCloseStatus.PROTOCOL_ERROR);
        } else if (kind == CLOSE) {
            close(WebSocketCloseStatus.NORMAL_CLOSURE);
        } else if (kind == PING) {
            ping = ByteBuffer.allocate((int) length);
            answerIfWhole(ping);
        } else if (kind == TEXT) {
            close(WebSocketCloseStatus.INVALID_MESSAGE_TYPE);
        } else if (!control) {
            midMessage = first < HIGH_BIT;
        }
    }

    /**
     * Narrows the buffer instead of slicing it. JDK 25 can miscompile a slice here, and a user's JVM may lack the flag
     * that prevents it (journal/bugs/server/k14-compiler-loses-a-local.md).
     */
    private void readPayload(ByteBuffer bytes) {
        int limit = bytes.limit();
        int end = bytes.position() + (int) Math.min(unread, bytes.remaining());
        unread -= bytes.limit(end).remaining();
        if (atNode) {
            mask = applyMask(bytes, mask);
        }
        if (ping != null) {
            answerIfWhole(ping.put(bytes));
        } else if (compression != null && (first & COMPRESSED) != 0) {
            compression.decompress(bytes, this::read);
        } else if ((first & CLOSE) == 0) {
            read(bytes);
        }
        bytes.limit(limit).position(end);
    }

    private void answerIfWhole(ByteBuffer payload) {
        if (!payload.hasRemaining()) {
            ping = null;
            send(PONG, newMessage(payload.capacity()).writeBytes(payload.flip()));
            context().flush();
        }
    }

    /** Masks or unmasks what remains of a buffer, and gives the mask for the bytes that follow it. */
    private static int applyMask(ByteBuffer bytes, int mask) {
        long wide = Long.reverseBytes(Integer.toUnsignedLong(mask) << Integer.SIZE | Integer.toUnsignedLong(mask));
        int start = bytes.position();
        int words = bytes.remaining() / Long.BYTES;
        for (int i = 0; i < words; i++) {
            int at = start + i * Long.BYTES;
            WORD.set(bytes, at, (long) WORD.get(bytes, at) ^ wide);
        }
        int turned = mask;
        for (int at = start + words * Long.BYTES; at < bytes.limit(); at++) {
            turned = Integer.rotateLeft(turned, Byte.SIZE);
            bytes.put(at, (byte) (bytes.get(at) ^ turned));
        }
        return turned;
    }

    private ByteBuf newMessage(int bytes) {
        return context().alloc().ioBuffer(Math.max(256, HEADROOM + bytes)).setIndex(HEADROOM, HEADROOM);
    }

    private void endMessage() {
        ByteBuf message = gathered;
        gathered = null;
        if (message != null) {
            lastMessageBytes = message.readableBytes();
            if (compression != null) {
                compression.compress(message);
            }
            send(compression == null ? BINARY : BINARY | COMPRESSED, message);
        }
    }

    /** Writes the header backwards into the room before the payload. */
    private void send(int kind, ByteBuf message) {
        int bytes = message.readableBytes();
        int start = HEADROOM;
        if (!atNode) {
            int key = ThreadLocalRandom.current().nextInt();
            applyMask(message.nioBuffer(), key);
            start -= Integer.BYTES;
            message.setInt(start, key);
        }
        if (bytes > LONGEST_SHORT) {
            start -= Short.BYTES;
            message.setShort(start, bytes);
        }
        start -= Short.BYTES;
        message.setByte(start, HIGH_BIT | kind)
                .setByte(start + 1, (atNode ? 0 : HIGH_BIT) | Math.min(bytes, TWO_BYTES_FOLLOW));
        context().write(message.readerIndex(start), context().voidPromise());
    }
}
