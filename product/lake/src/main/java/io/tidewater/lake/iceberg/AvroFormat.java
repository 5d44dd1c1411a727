package io.tidewater.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryData;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.avro.InternalWriter;
import org.apache.iceberg.types.Types.StructType;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/**
 * Writes Iceberg's Avro files of one row type, each as a single uncompressed block. Avro's own file writer prints the
 * schema afresh for every file, and the schema is most of a small one. Thread-safe.
 */
final class AvroFormat {
    private static final EncoderFactory ENCODERS = new EncoderFactory().configureBufferSize(512);

    private final String schemaJson;

    /** The entries that every file's header has, encoded. */
    private final byte[] usualHeader;

    private final int usualEntries;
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

    /** @param properties those that every file has in its header */
    AvroFormat(String name, StructType type, Map<String, String> properties) {
        Schema schema = AvroSchemaUtil.convert(type, name);
        schemaJson = withEachDecimalDefined(schema, new HashMap<>()).toString();
        rowWriter = InternalWriter.create(schema);
        var header = new TreeMap<>(properties);
        header.put("format-version", "2");
        header.put(DataFileConstants.SCHEMA, schemaJson);
        // PyIceberg takes a file that names no codec to be gzipped.
        header.put(DataFileConstants.CODEC, DataFileConstants.NULL_CODEC);
        var entries = new ByteArrayOutputStream();
        header.forEach((key, value) -> putEntry(entries, key, value));
        usualHeader = entries.toByteArray();
        usualEntries = header.size();
    }

    /** Avro prints only the name of a type that it has printed before, and PyIceberg cannot look a name up. */
    private static Schema withEachDecimalDefined(Schema schema, Map<String, Integer> uses) {
        return switch (schema.getType()) {
            case RECORD ->
                Schema.createRecord(
                        schema.getName(),
                        null,
                        null,
                        false,
                        schema.getFields().stream()
                                .map(field -> new Schema.Field(field, withEachDecimalDefined(field.schema(), uses)))
                                .toList());
            case UNION ->
                Schema.createUnion(schema.getTypes().stream()
                        .map(option -> withEachDecimalDefined(option, uses))
                        .toList());
            case FIXED -> {
                int use = uses.merge(schema.getName(), 1, Integer::sum);
                Schema own = Schema.createFixed(schema.getName() + "_" + use, null, null, schema.getFixedSize());
                own.addAllProps(schema);
                yield use == 1 ? schema : own;
            }
            default -> schema;
        };
    }

    /** Avro's names are ASCII. Iceberg's library escapes all else but letters and digits, which Avro's C reader refuses. */
    static String validName(String name) {
        return AvroSchemaUtil.makeCompatibleName(name)
                .chars()
                .mapToObj(c -> c < 0x80 ? Character.toString(c) : "_x%X".formatted(c))
                .collect(joining());
    }

    static Row row(@Nullable Object... values) {
        return new Row(values);
    }

    /** @param properties names and values by turns, for this file's header alone */
    byte[] write(Iterator<Row> rows, String... properties) {
        var block = new ByteArrayOutputStream(1024);
        long count = encode(rows, block);
        byte[] encoded = block.toByteArray();
        // Avro asks for a random marker, so that the rows cannot contain it. A hash does that, and repeats.
        byte[] syncMarker = UUIDUtil.convert(UUID.nameUUIDFromBytes(encoded));
        var start = new ByteArrayOutputStream();
        start.writeBytes(DataFileConstants.MAGIC);
        putLong(start, usualEntries + properties.length / 2L);
        var middle = new ByteArrayOutputStream(160);
        for (int i = 0; i < properties.length; i += 2) {
            putEntry(middle, properties[i], properties[i + 1]);
        }
        putLong(middle, 0);
        middle.writeBytes(syncMarker);
        if (count == 0) {
            return joined(start.toByteArray(), usualHeader, middle.toByteArray());
        }
        putLong(middle, count);
        putLong(middle, encoded.length);
        return joined(start.toByteArray(), usualHeader, middle.toByteArray(), encoded, syncMarker);
    }

    private static byte[] joined(byte[]... parts) {
        int length = 0;
        for (byte[] part : parts) {
            length += part.length;
        }
        ByteBuffer whole = ByteBuffer.allocate(length);
        for (byte[] part : parts) {
            whole.put(part);
        }
        return whole.array();
    }

    /** Writes the rows with no file round them, and returns how many there were. */
    long encode(Iterator<Row> rows, OutputStream block) {
        Encoder out = ENCODERS.binaryEncoder(block, null);
        long count = 0;
        try {
            for (; rows.hasNext(); count++) {
                rowWriter.write(rows.next(), out);
            }
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return count;
    }

    String schemaJson() {
        return schemaJson;
    }

    private static void putEntry(ByteArrayOutputStream out, String name, String value) {
        putBytes(out, name.getBytes(UTF_8));
        putBytes(out, value.getBytes(UTF_8));
    }

    private static void putBytes(ByteArrayOutputStream out, byte[] bytes) {
        putLong(out, bytes.length);
        out.writeBytes(bytes);
    }

    private static void putLong(ByteArrayOutputStream out, long value) {
        var digits = new byte[10];
        out.write(digits, 0, BinaryData.encodeLong(value, digits, 0));
    }
}
