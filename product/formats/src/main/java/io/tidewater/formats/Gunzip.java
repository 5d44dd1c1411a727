package io.tidewater.formats;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Gzipped input, which must be whole members to its last byte. The JDK's reader will not do: it takes a damaged header
 * after the first member, or a pipe's pause there, for the end.
 */
public final class Gunzip extends InputStream {
    private static final int BUFFER_BYTES = 64 << 10;

    private final InputStream members;

    private Gunzip(InputStream in) {
        try {
            members = GzipCompressorInputStream.builder()
                    .setDecompressConcatenated(true)
                    .setInputStream(in)
                    .get();
        } catch (IOException e) {
            throw damaged(e);
        }
    }

    /** The input, decompressed if it is gzipped. */
    public static InputStream ifGzipped(InputStream in) throws IOException {
        InputStream buffered = new BufferedInputStream(in, BUFFER_BYTES);
        buffered.mark(2);
        boolean gzipped = (buffered.read() | buffered.read() << 8) == GZIPInputStream.GZIP_MAGIC;
        buffered.reset();
        return gzipped ? new Gunzip(buffered) : buffered;
    }

    @Override
    public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
        try {
            return members.read(bytes, offset, length);
        } catch (IOException e) {
            throw damaged(e);
        }
    }

    @Override
    public void close() throws IOException {
        members.close();
    }

    private static TidewaterException damaged(IOException e) {
        String reason = e.getMessage() == null ? "" : ": " + e.getMessage();
        return new TidewaterException(ErrorCode.BAD_ROWS, "the gzipped input is cut short or damaged" + reason, e);
    }
}
