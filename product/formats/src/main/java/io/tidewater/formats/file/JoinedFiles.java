package io.tidewater.formats.file;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.LittleEndian;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Finds files with footers that were put one after another, of which a reader would see only one file's rows. */
public final class JoinedFiles {
    private JoinedFiles() {}

    /** The input from its start: each byte, and then -1. */
    public interface Bytes {
        int next() throws IOException;
    }

    /**
     * Such a file starts with its magic word, and ends with its footer's length and that word again.
     *
     * @param unlisted how many bytes the last footer does not account for, among which any earlier file must end
     */
    public static void refuse(Bytes input, String magic, long unlisted) throws IOException {
        byte[] seam = magic.repeat(2).getBytes(StandardCharsets.US_ASCII);
        byte[] window = new byte[Integer.BYTES + seam.length];
        for (long position = 0; position < unlisted + seam.length; position++) {
            int next = input.next();
            if (next < 0) {
                return;
            }
            System.arraycopy(window, 1, window, 0, window.length - 1);
            window[window.length - 1] = (byte) next;
            if (Arrays.equals(window, Integer.BYTES, window.length, seam, 0, seam.length)
                    && Integer.toUnsignedLong(LittleEndian.getInt(window, 0)) < position) {
                throw new BadRowException("the input is several files, one after another: name each of them instead");
            }
        }
    }
}
