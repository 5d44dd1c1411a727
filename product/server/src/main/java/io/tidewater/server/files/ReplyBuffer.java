package io.tidewater.server.files;

import io.tidewater.lake.scan.Handover;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/** Holds a scan's response for one reply, and fails with {@link Handover.TooLarge} if it outgrows that. */
public final class ReplyBuffer extends ByteArrayOutputStream {
    /** Most responses are one file and a short last frame, which must not make the buffer double. */
    private static final int SPARE_BYTES = 256;

    private final int mostBytes;

    public ReplyBuffer(int mostBytes) {
        this.mostBytes = mostBytes;
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (length > mostBytes - count) {
            throw new Handover.TooLarge();
        }
        if (length > buf.length - count) {
            buf = Arrays.copyOf(buf, Math.max(2 * buf.length, count + length + SPARE_BYTES));
        }
        super.write(bytes, offset, length);
    }
}
