package io.tidewater.formats;

import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Pattern;

/** Tells by an input's first bytes how it is compressed. It reads gzip and zstd, and refuses the other common kinds by name. */
public final class Compression {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int MAGIC_BYTES = 10;

    /** The second form is a frame that readers skip, with which pzstd begins a file. */
    private static final Pattern ZSTD = Pattern.compile("\\x28\\xB5\\x2F\\xFD|[\\x50-\\x5F]\\x2A\\x4D\\x18");

    private static final Map<Pattern, String> UNREAD = Map.of(
            Pattern.compile("PK\\x03\\x04"), "a zip archive, as an Excel workbook is",
            Pattern.compile("BZh[1-9]1AY&SY"), "compressed with bzip2",
            Pattern.compile("\\xFD7zXZ\\x00"), "compressed with xz",
            Pattern.compile("\\x04\\x22\\x4D\\x18"), "compressed with LZ4",
            Pattern.compile("7z\\xBC\\xAF\\x27\\x1C"), "a 7z archive");

    private static final Pattern ENDING = Pattern.compile("\\.(gz|zstd?|bz2|xz|lz4|zip|7z)$", Pattern.CASE_INSENSITIVE);

    private Compression() {}

    /** The name {@code clicks.csv} for {@code clicks.csv.zst}. */
    public static String plainName(String fileName) {
        return ENDING.matcher(fileName).replaceFirst("");
    }

    public static boolean isCompressed(byte[] start) {
        return Gunzip.isGzipped(start) || ZSTD.matcher(magicOf(start)).lookingAt();
    }

    /** Whether this result of {@link #plain} decompresses its input. */
    public static boolean decompresses(InputStream plain) {
        return plain instanceof Gunzip || plain instanceof Unzstd;
    }

    /** The input's own bytes. Closing the result closes the input. */
    public static InputStream plain(InputStream in) throws IOException {
        InputStream buffered = new BufferedInputStream(in, BUFFER_BYTES);
        buffered.mark(MAGIC_BYTES);
        byte[] start = buffered.readNBytes(MAGIC_BYTES);
        buffered.reset();
        refuseUnreadKinds(start);
        if (Gunzip.isGzipped(start)) {
            return Gunzip.of(buffered);
        }
        return isCompressed(start) ? new Unzstd(buffered) : buffered;
    }

    public static void refuseUnreadKinds(byte[] start) {
        UNREAD.forEach((magic, kind) -> {
            if (magic.matcher(magicOf(start)).lookingAt()) {
                throw new TidewaterException(
                        ErrorCode.BAD_ROWS,
                        "the input is " + kind + ": give the rows plain, or compressed with gzip or zstd");
            }
        });
    }

    private static String magicOf(byte[] start) {
        return new String(start, 0, Math.min(start.length, MAGIC_BYTES), StandardCharsets.ISO_8859_1);
    }

    /** Its decoder holds native memory until it is closed. */
    private static final class Unzstd extends ZstdInputStreamNoFinalizer {
        Unzstd(InputStream in) throws IOException {
            super(in);
        }

        @Override
        public synchronized int read(byte[] bytes, int offset, int length) throws IOException {
            try {
                return super.read(bytes, offset, length);
            } catch (ZstdIOException e) {
                throw new TidewaterException(
                        ErrorCode.BAD_ROWS, "the zstd input is cut short or damaged: " + e.getMessage(), e);
            }
        }
    }
}
