package io.tidewater.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.avro.InternalWriter;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * Writes Iceberg's Avro files of one row type, each as a single uncompressed block. Avro's own file writer prints the
 * schema afresh for every file, and the schema is most of a small one. Thread-safe.
 */
final class AvroFormat {
    /** Only readers that split a file look for the marker, and a single block gives them nothing to split. */
    private static final byte[] SYNC_MARKER = "tidewater marker".getBytes(UTF_8);

    private final String schemaJson;
    private final DatumWriter<StructLike> rowWriter;

    record Row(@Nullable Object[] values) implements StructLike {
        @Override
        public int size() {
            return values.length;
        }

        @Override
        public <T> @Nullable T get(int position, Class<T> type) {
            return type.cast(values[position]);
        }

        @Override
        public <T> void set(int position, T value) {
            values[position] = value;
        }
    }

    AvroFormat(String name, StructType type) {
        Schema schema = AvroSchemaUtil.convert(type, name);
        schemaJson = schema.toString();
        rowWriter = InternalWriter.create(schema);
    }

    static Row row(@Nullable Object... values) {
        return new Row(values);
    }

    byte[] write(Map<String, String> properties, Iterator<Row> rows) {
        var header = new TreeMap<>(properties);
        header.put("format-version", "2");
        header.put(DataFileConstants.SCHEMA, schemaJson);
        // PyIceberg takes a file that names no codec to be gzipped.
        header.put(DataFileConstants.CODEC, DataFileConstants.NULL_CODEC);
        var file = new ByteArrayOutputStream(4096);
        Encoder out = EncoderFactory.get().directBinaryEncoder(file, null);
        try {
            out.writeFixed(DataFileConstants.MAGIC);
            out.writeMapStart();
            out.setItemCount(header.size());
            for (var entry : header.entrySet()) {
                out.writeString(entry.getKey());
                out.writeString(entry.getValue());
            }
            out.writeMapEnd();
            out.writeFixed(SYNC_MARKER);
            if (rows.hasNext()) {
                writeBlock(rows, file, out);
                out.writeFixed(SYNC_MARKER);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return file.toByteArray();
    }

    /** {@code direct} writes to {@code file} without a buffer. */
    private void writeBlock(Iterator<Row> rows, OutputStream file, Encoder direct) throws IOException {
        var block = new ByteArrayOutputStream(1024);
        Encoder out = EncoderFactory.get().binaryEncoder(block, null);
        long count = 0;
        for (; rows.hasNext(); count++) {
            rowWriter.write(rows.next(), out);
        }
        out.flush();
        direct.writeLong(count);
        direct.writeLong(block.size());
        block.writeTo(file);
    }
}
