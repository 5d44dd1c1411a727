package io.tidewater.server.files;

import io.tidewater.lake.scan.Handover;
import java.io.ByteArrayOutputStream;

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
        super.write(bytes, offset, length);
    }
}
