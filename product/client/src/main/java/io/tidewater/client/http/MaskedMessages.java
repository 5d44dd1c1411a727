package io.tidewater.client.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.api.rows.LittleEndian;
import java.nio.ByteBuffer;
import java.util.Random;

/**
 * A client's binary WebSocket messages, ready for the wire. Netty's encoder masks through a dozen calls for every eight
 * bytes, which in a new JVM cost a large load more than decoding its file.
 */
final class MaskedMessages {
    private static final byte FINAL_BINARY = (byte) 0x82;
    private static final int LONGEST_HEADER = 8;
    private static final int MASKED = 0x80;
    private static final int LENGTH_FOLLOWS = 126;

    private MaskedMessages() {}

    /** Takes the payload over, and gives it as messages one after another. */
    static ByteBuf of(ByteBuf payload, Random masks) {
        int headers = (payload.readableBytes() / FramePipe.MESSAGE_BYTES + 1) * LONGEST_HEADER;
        ByteBuffer out = ByteBuffer.allocate(headers + payload.readableBytes() + Long.BYTES);
        while (payload.isReadable()) {
            int length = Math.min(payload.readableBytes(), FramePipe.MESSAGE_BYTES);
            out.put(FINAL_BINARY).put((byte) (MASKED | Math.min(length, LENGTH_FOLLOWS)));
            if (length >= LENGTH_FOLLOWS) {
                out.putChar((char) length);
            }
            int mask = masks.nextInt();
            int start = out.putInt(Integer.reverseBytes(mask)).position();
            payload.readBytes(out.array(), start, length);
            apply((long) mask << Integer.SIZE | Integer.toUnsignedLong(mask), out.array(), start, start + length);
            out.position(start + length);
        }
        payload.release();
        return Unpooled.wrappedBuffer(out.array(), 0, out.position());
    }

    /** It runs up to seven bytes past the end. */
    private static void apply(long mask, byte[] bytes, int from, int to) {
        for (int at = from; at < to; at += Long.BYTES) {
            LittleEndian.putLong(bytes, at, LittleEndian.getLong(bytes, at) ^ mask);
        }
    }
}
