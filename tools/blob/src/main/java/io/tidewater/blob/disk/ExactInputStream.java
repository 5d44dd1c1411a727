package io.tidewater.blob.disk;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** The next so many bytes of another stream. If that one ends sooner, reading fails rather than ending short. */
final class ExactInputStream extends InputStream {
    private final InputStream source;
    private long remaining;

    ExactInputStream(InputStream source, long length) {
        this.source = source;
        this.remaining = length;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (remaining == 0) {
            return -1;
        }
        int count = source.read(into, offset, (int) Math.min(length, remaining));
        if (count < 0) {
            throw new EOFException("a data file ends " + remaining + " bytes early");
        }
        remaining -= count;
        return count;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
