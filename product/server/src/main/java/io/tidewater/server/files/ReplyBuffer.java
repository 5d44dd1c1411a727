package io.tidewater.server.files;

import io.tidewater.api.wire.ScanStream;
import io.tidewater.lake.scan.Handover;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/** Holds a scan's response for one reply, and fails with {@link Handover.TooLarge} if it outgrows that. */
public final class ReplyBuffer extends ByteArrayOutputStream {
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
            // Most responses are one file and the last frame. They then fill the array, and need no further copy.
            buf = Arrays.copyOf(buf, Math.max(2 * buf.length, count + length + ScanStream.END_BYTES));
        }
        super.write(bytes, offset, length);
    }

    /** The response. Nothing may be written afterwards. */
    public synchronized byte[] finish() {
        return count == buf.length ? buf : toByteArray();
    }
}
