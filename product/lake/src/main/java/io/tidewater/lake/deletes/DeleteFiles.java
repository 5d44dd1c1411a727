package io.tidewater.lake.deletes;

import com.github.luben.zstd.Zstd;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.Varint;
import io.tidewater.api.rows.Zstandard;
import io.tidewater.core.port.Lake.Upload;
import io.tidewater.lake.iceberg.DeleteEntry;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.parquet.Footer;
import io.tidewater.parquet.ParquetReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.iceberg.MetadataColumns;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/**
 * The bytes of a position delete file. Stock readers find Iceberg's two columns in it, a path and a position for each hidden row.
 * Tidewater reads the same positions, and a bitmap before the footer that says which of them are markers.
 *
 * <p>A commit may write hundreds of these, so they do not go through the writer of data files. The path is one run in a dictionary,
 * and the positions are packed as differences. Neither then needs compressing. Pure.
 */
public final class DeleteFiles {

    private static final SchemaElement PATH = new SchemaElement(MetadataColumns.DELETE_FILE_PATH.name())
            .setField_id(MetadataColumns.DELETE_FILE_PATH.fieldId())
            .setType(Type.BYTE_ARRAY)
            .setConverted_type(ConvertedType.UTF8)
            .setLogicalType(LogicalType.STRING(new StringType()))
            .setRepetition_type(FieldRepetitionType.REQUIRED);
    private static final SchemaElement POSITION = new SchemaElement(MetadataColumns.DELETE_FILE_POS.name())
            .setField_id(MetadataColumns.DELETE_FILE_POS.fieldId())
            .setType(Type.INT64)
            .setRepetition_type(FieldRepetitionType.REQUIRED);
    private static final List<SchemaElement> SCHEMA =
            List.of(new SchemaElement("table").setNum_children(2), PATH, POSITION);

    private DeleteFiles() {}

    /** The file that hides these rows, of which there is at least one. Its key starts with {@code stem}. */
    public static Upload write(String stem, String dataLocation, HiddenRows hidden) {
        BitSet positions = hidden.all();
        int count = positions.cardinality();
        byte[] packed = DeltaPacker.pack(positions, count);
        byte[] bitmap = hidden.markers().isEmpty()
                ? new byte[0]
                : Zstd.compress(hidden.markers().toByteArray(), 1);
        var out = new ByteArrayOutputStream(packed.length + bitmap.length + 1024);
        try {
            Footer.writeMagic(out);
            List<ColumnChunk> chunks = List.of(writePath(dataLocation, count, out), writePositions(packed, count, out));
            int groupBytes = out.size() - Footer.MAGIC_BYTES;
            var group = new RowGroup(chunks, groupBytes, count)
                    .setFile_offset(Footer.MAGIC_BYTES)
                    .setTotal_compressed_size(groupBytes);
            out.write(bitmap);
            Footer.write(Footer.describe(SCHEMA, List.of(group)), out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        int markers = hidden.markers().cardinality();
        var counts = new DeleteEntry.Counts(count - markers, markers, bitmap.length);
        return CheckedKeys.name(counts.named(stem), DeleteEntry.EXTENSION, out.toByteArray());
    }

    /** Reads a whole file, whose checksum has been checked. */
    public static HiddenRows read(String key, long dataRows, byte[] file) {
        DeleteEntry.Counts counts = DeleteEntry.Counts.in(key);
        long[] words = new long[Math.toIntExact(Math.ceilDiv(dataRows, Long.SIZE))];
        columnOf(POSITION, key, file).forEachRemaining(rows -> {
            for (long position : ((Column.Longs) rows.column(0)).values()) {
                if (position < 0 || position >= dataRows) {
                    throw damaged(key, "it lists row " + position + " of " + dataRows);
                }
                words[(int) (position / Long.SIZE)] |= 1L << position;
            }
        });
        var hidden = new HiddenRows(BitSet.valueOf(words), markersIn(key, dataRows, file, counts.bitmapBytes()));
        hidden.superseded().andNot(hidden.markers());
        if (hidden.superseded().cardinality() != counts.superseded()
                || hidden.markers().cardinality() != counts.markers()) {
            throw damaged(key, "it does not have the rows that its name counts");
        }
        return hidden;
    }

    /** Fails unless a stock reader would apply all of the file to this data file. */
    public static void requirePath(String key, byte[] file, String dataLocation) {
        columnOf(PATH, key, file).forEachRemaining(rows -> {
            if (!IntStream.range(0, rows.rowCount()).allMatch(row -> dataLocation.equals(rows.get(row, 0)))) {
                throw damaged(key, "it names another data file than its manifest does");
            }
        });
    }

    private static Iterator<RowBatch> columnOf(SchemaElement column, String key, byte[] file) {
        ParquetReader reader =
                ParquetReader.ofDataFile(key, DeleteEntry.Counts.in(key).rows(), file);
        return reader.batches(reader.storedSchema().select(List.of(column.name)), file);
    }

    private static BitSet markersIn(String key, long dataRows, byte[] file, int storedBytes) {
        if (storedBytes == 0) {
            return new BitSet();
        }
        int start = file.length - ParquetReader.footerLength(key, file, file.length) - storedBytes;
        long length = start < 0 ? -1 : Zstd.getFrameContentSize(file, start, storedBytes);
        if (length < 0 || length > Math.ceilDiv(dataRows, Byte.SIZE)) {
            throw damaged(key, "its markers are not among " + dataRows + " rows");
        }
        byte[] bitmap = new byte[(int) length];
        Zstandard.decompress(file, start, storedBytes, bitmap, 0);
        return BitSet.valueOf(bitmap);
    }

    private static ColumnChunk writePath(String location, int count, ByteArrayOutputStream out) throws IOException {
        int start = out.size();
        byte[] path = location.getBytes(StandardCharsets.UTF_8);
        writePage(
                new PageHeader()
                        .setType(PageType.DICTIONARY_PAGE)
                        .setDictionary_page_header(new DictionaryPageHeader(1, Encoding.PLAIN)),
                ByteBuffer.allocate(Integer.BYTES + path.length)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putInt(path.length)
                        .put(path)
                        .array(),
                out);
        int dataStart = out.size();
        // Indexes of one bit, and then one run of the index 0.
        byte[] run = new byte[1 + Varint.sizeOf(2 * count) + 1];
        run[0] = 1;
        Varint.write(2 * count, run, 1);
        writePage(dataPage(count, Encoding.RLE_DICTIONARY), run, out);
        return chunk(
                describe(PATH, List.of(Encoding.PLAIN, Encoding.RLE_DICTIONARY), count, out.size() - start, dataStart)
                        .setDictionary_page_offset(start));
    }

    private static ColumnChunk writePositions(byte[] packed, int count, ByteArrayOutputStream out) throws IOException {
        int start = out.size();
        writePage(dataPage(count, Encoding.DELTA_BINARY_PACKED), packed, out);
        return chunk(describe(POSITION, List.of(Encoding.DELTA_BINARY_PACKED), count, out.size() - start, start));
    }

    private static PageHeader dataPage(int count, Encoding encoding) {
        return new PageHeader()
                .setType(PageType.DATA_PAGE)
                .setData_page_header(new DataPageHeader(count, encoding, Encoding.RLE, Encoding.RLE));
    }

    private static void writePage(PageHeader header, byte[] body, ByteArrayOutputStream out) throws IOException {
        var crc = new CRC32();
        crc.update(body);
        Util.writePageHeader(
                header.setUncompressed_page_size(body.length)
                        .setCompressed_page_size(body.length)
                        .setCrc((int) crc.getValue()),
                out);
        out.write(body);
    }

    private static ColumnMetaData describe(
            SchemaElement column, List<Encoding> encodings, int count, int bytes, int dataStart) {
        return new ColumnMetaData(
                column.type,
                encodings,
                List.of(column.name),
                CompressionCodec.UNCOMPRESSED,
                count,
                bytes,
                bytes,
                dataStart);
    }

    private static ColumnChunk chunk(ColumnMetaData column) {
        return new ColumnChunk(0).setMeta_data(column);
    }

    private static TidewaterException damaged(String key, String why) {
        return new TidewaterException(ErrorCode.CORRUPT, "cannot read " + key + ": " + why);
    }
}
