package io.tidewater.lake.parquet;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.core.format.Checksums;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;

/**
 * The end of a Parquet file: metadata, its length, and the magic number. Parquet checksums only pages, and a damaged
 * bound would silently prune rows, so our files put a CRC-32C just before the metadata, where other readers never look.
 */
final class Footer {
    static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
    static final int TRAILER_BYTES = Integer.BYTES + MAGIC.length;

    private Footer() {}

    static void write(FileMetaData metadata, OutputStream out) throws IOException {
        var footer = new ByteSink(2048);
        footer.extend(Integer.BYTES);
        Util.writeFileMetaData(metadata, footer);
        int length = footer.size() - Integer.BYTES;
        LittleEndian.putInt(footer.array(), 0, Checksums.crc32c(footer.array(), Integer.BYTES, length));
        footer.writeInt(length);
        footer.write(MAGIC);
        out.write(footer.array(), 0, footer.size());
    }

    /** How many of the file's last bytes {@link #read} needs, given at least {@link #TRAILER_BYTES} of them. */
    static int length(byte[] tail, long fileBytes) throws IOException {
        return length(tail, fileBytes, Integer.MAX_VALUE / 8);
    }

    /** The same, for a reader that can take a footer of up to {@code mostBytes}. */
    static int length(byte[] tail, long fileBytes, int mostBytes) throws IOException {
        if (tail.length < TRAILER_BYTES
                || !Arrays.equals(tail, tail.length - MAGIC.length, tail.length, MAGIC, 0, MAGIC.length)) {
            throw new IOException("it does not end like a Parquet file: it is cut short, encrypted or something else");
        }
        long length = Integer.toUnsignedLong(metadataLength(tail)) + Integer.BYTES + TRAILER_BYTES;
        if (length > Math.min(fileBytes, mostBytes)) {
            throw new IOException("its footer claims to be " + length + " bytes long");
        }
        return (int) length;
    }

    static FileMetaData read(byte[] tail) throws IOException {
        return Util.readFileMetaData(new ByteArrayInputStream(tail, metadataStart(tail), metadataLength(tail)));
    }

    /** For files that Tidewater wrote. */
    static void verify(byte[] tail) throws IOException {
        int start = metadataStart(tail);
        if (LittleEndian.getInt(tail, start - Integer.BYTES) != Checksums.crc32c(tail, start, metadataLength(tail))) {
            throw new IOException("its footer fails its checksum");
        }
    }

    private static int metadataStart(byte[] tail) {
        return tail.length - TRAILER_BYTES - metadataLength(tail);
    }

    private static int metadataLength(byte[] tail) {
        return LittleEndian.getInt(tail, tail.length - TRAILER_BYTES);
    }
}
