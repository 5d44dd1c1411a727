package io.tidewater.parquet;

import io.tidewater.api.rows.LittleEndian;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import shaded.parquet.org.apache.thrift.TException;

/**
 * The end of a Parquet file: metadata, its length, and the magic number. Parquet checksums only pages, and a damaged
 * bound would silently prune rows, so our files put a CRC-32C just before the metadata, where other readers never look.
 */
public final class Footer {
    static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
    public static final int MAGIC_BYTES = MAGIC.length;
    static final int TRAILER_BYTES = Integer.BYTES + MAGIC.length;

    /** parquet-java trusts the statistics of strings only if this has the form that it expects. */
    private static final String CREATED_BY = "tidewater version 1.0.0 (build 1)";

    private Footer() {}

    /** What the footer of a file with these row groups says. */
    public static FileMetaData describe(List<SchemaElement> elements, List<RowGroup> groups) {
        int leaves = (int) elements.stream().filter(SchemaElement::isSetType).count();
        return new FileMetaData(
                        1,
                        elements,
                        groups.stream().mapToLong(RowGroup::getNum_rows).sum(),
                        groups)
                .setCreated_by(CREATED_BY)
                .setColumn_orders(Collections.nCopies(leaves, ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    }

    /** Begins a file. */
    public static void writeMagic(OutputStream out) throws IOException {
        out.write(MAGIC);
    }

    public static void write(FileMetaData metadata, OutputStream out) throws IOException {
        var encoded = new ByteArrayOutputStream(2048);
        Util.writeFileMetaData(metadata, encoded);
        int length = encoded.size();
        byte[] bytes = encoded.toByteArray();
        out.write(littleEndian(checksum(bytes, 0, length)));
        out.write(bytes);
        out.write(littleEndian(length));
        out.write(MAGIC);
    }

    private static byte[] littleEndian(int value) {
        byte[] bytes = new byte[Integer.BYTES];
        LittleEndian.putInt(bytes, 0, value);
        return bytes;
    }

    private static int checksum(byte[] bytes, int offset, int length) {
        var crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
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
        var metadata = new FileMetaData();
        int length = metadataLength(tail);
        try {
            metadata.read(ThriftInput.of(new ByteArrayInputStream(tail, metadataStart(tail), length), length));
        } catch (TException e) {
            throw new IOException("its footer is malformed", e);
        }
        return metadata;
    }

    /** For files that Tidewater wrote. */
    static void verify(byte[] tail) throws IOException {
        int start = metadataStart(tail);
        if (LittleEndian.getInt(tail, start - Integer.BYTES) != checksum(tail, start, metadataLength(tail))) {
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
