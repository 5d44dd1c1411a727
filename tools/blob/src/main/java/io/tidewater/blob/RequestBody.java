package io.tidewater.blob;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelConfig;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Queue;

/** A request's body, which its connection's loop fills and one other thread reads. The socket is not read while it is full. */
final class RequestBody extends InputStream {
    static final int MOST_HELD_BYTES = 2 << 20;

    /** Waking the reader costs as much as copying a fair part of this. */
    private static final int WORTH_WAKING_BYTES = 256 << 10;

    private final ChannelConfig socket;
    private final Queue<ByteBuf> pieces = new ArrayDeque<>();
    private int heldBytes;
    private boolean whole;
    private boolean closed;

    RequestBody(ChannelConfig socket) {
        this.socket = socket;
    }

    synchronized void add(ByteBuf piece, boolean isLast) {
        whole = isLast;
        if (!closed && piece.isReadable()) {
            pieces.add(piece.retain());
            heldBytes += piece.readableBytes();
        }
        if (whole || heldBytes >= WORTH_WAKING_BYTES) {
            notifyAll();
        }
        if (heldBytes > MOST_HELD_BYTES) {
            socket.setAutoRead(false);
        }
    }

    synchronized boolean isWhole() {
        return whole;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public synchronized int read(byte[] into, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        try {
            while (pieces.isEmpty() && !whole && !closed) {
                socket.setAutoRead(true);
                wait();
            }
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        }
        if (closed) {
            throw new EOFException("the caller has left");
        }
        ByteBuf piece = pieces.peek();
        if (piece == null) {
            return -1;
        }
        int count = Math.min(length, piece.readableBytes());
        piece.readBytes(into, offset, count);
        heldBytes -= count;
        if (!piece.isReadable()) {
            pieces.remove().release();
        }
        return count;
    }

    /** Discards what is unread, and whatever is still to come. */
    @Override
    public synchronized void close() {
        closed = true;
        pieces.forEach(ByteBuf::release);
        pieces.clear();
        heldBytes = 0;
        socket.setAutoRead(true);
        notifyAll();
    }
}
