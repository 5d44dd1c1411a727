package io.tidewater.formats;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;

/**
 * Gzipped input, which must be whole members to its last byte. The JDK's reader alone takes a damaged header after the
 * first member, or a pipe's pause there, for the end.
 */
final class Gunzip extends GZIPInputStream {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int TRAILER_BYTES = 8;

    private final Counted source;
    private long countAtFill;
    private boolean reading;

    private Gunzip(Counted source) throws IOException {
        super(source, BUFFER_BYTES);
        this.source = source;
    }

    static boolean isGzipped(byte[] bytes) {
        return bytes.length >= 2 && (Byte.toUnsignedInt(bytes[0]) | Byte.toUnsignedInt(bytes[1]) << 8) == GZIP_MAGIC;
    }

    static InputStream of(InputStream gzipped) {
        try {
            return new Gunzip(new Counted(gzipped));
        } catch (IOException e) {
            throw damaged(e);
        }
    }

    @Override
    protected void fill() throws IOException {
        super.fill();
        countAtFill = source.count;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
        // The JDK calls this again for each member, so a long run of empty ones would overflow the stack.
        if (reading) {
            return 0;
        }
        reading = true;
        try {
            int count;
            do {
                count = super.read(bytes, offset, length);
            } while (count == 0 && length > 0);
            if (count < 0 && !onlyATrailerFollowed()) {
                throw new IOException("what follows its last whole member is no member");
            }
            return count;
        } catch (IOException e) {
            throw damaged(e);
        } finally {
            reading = false;
        }
    }

    /** The bytes after the last member's data are in the buffer, or were read past it, or are still to be read. */
    private boolean onlyATrailerFollowed() throws IOException {
        return inf.getRemaining() + source.count - countAtFill == TRAILER_BYTES && source.read() < 0;
    }

    private static TidewaterException damaged(IOException e) {
        String reason = e.getMessage() == null ? "" : ": " + e.getMessage();
        return new TidewaterException(ErrorCode.BAD_ROWS, "the gzipped input is cut short or damaged" + reason, e);
    }

    private static final class Counted extends FilterInputStream {
        long count;

        Counted(InputStream in) {
            super(in);
        }

        @Override
        public int read() throws IOException {
            int next = in.read();
            count += next < 0 ? 0 : 1;
            return next;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            int read = in.read(bytes, offset, length);
            count += Math.max(0, read);
            return read;
        }

        /** Some JDKs look for another member only if this says that bytes are waiting. */
        @Override
        public int available() {
            return 1;
        }
    }
}
