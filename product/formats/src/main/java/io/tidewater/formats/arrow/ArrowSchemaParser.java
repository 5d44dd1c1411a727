package io.tidewater.formats.arrow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.Layout;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.arrow.ArrowField.Storage;
import io.tidewater.formats.batch.Extensions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.DictionaryEncoding;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.FixedSizeBinary;
import org.apache.arrow.flatbuf.FixedSizeList;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;

/** Reads a schema message. Flatbuffers may share and loop, so the walk itself is counted against the limits. */
final class ArrowSchemaParser {

    private static final ByteBuffer EXTENSION_KEY = UTF_8.encode(Extensions.KEY);
    private static final int LONGEST_EXTENSION_NAME = 64;

    private static final long[] NANOS_BY_TIME_UNIT = {1_000_000_000, 1_000_000, 1_000, 1};
    private static final long NANOS_PER_DAY = 86_400_000_000_000L;

    /** A map counts three fields in a table's schema, and four in Arrow's. */
    private int fieldsLeft = Limits.MAX_COLUMNS * 2;

    private ArrowSchemaParser() {}

    static List<ArrowField> parse(Schema schema) {
        if (schema.endianness() != Endianness.Little) {
            throw new BadRowException("big-endian Arrow data is not supported");
        }
        ArrowSchemaParser parser = new ArrowSchemaParser();
        List<ArrowField> fields = new ArrayList<>();
        for (int i = 0; i < schema.fieldsLength(); i++) {
            fields.add(parser.field(schema.fields(i), 0));
        }
        return fields;
    }

    private ArrowField field(org.apache.arrow.flatbuf.Field source, int depth) {
        ByteBuffer nameBytes = source.nameAsByteBuffer();
        if (--fieldsLeft < 0
                || depth > Limits.MAX_NESTING * 2
                || (nameBytes != null && nameBytes.remaining() > Limits.MAX_COLUMN_NAME_LENGTH * 4)) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the Arrow schema is past a limit: " + Limits.MAX_COLUMNS + " columns, nested " + Limits.MAX_NESTING
                            + " deep, with names of " + Limits.MAX_COLUMN_NAME_LENGTH + " characters");
        }
        String name = nameBytes == null ? "" : source.name();
        try {
            Extensions.misleading(extensionOf(source), source).ifPresent(_ -> {
                throw unsupported(extensionOf(source));
            });
            List<ArrowField> children = new ArrayList<>();
            for (int i = 0; i < source.childrenLength(); i++) {
                children.add(field(source.children(i), depth + 1));
            }
            ArrowField field = children.isEmpty() ? primitive(name, source) : nested(name, source, children);
            return source.dictionary() == null ? field : encoded(field, source.dictionary());
        } catch (BadRowException e) {
            throw e.within(name);
        }
    }

    private static ArrowField encoded(ArrowField values, DictionaryEncoding encoding) {
        if (!values.children().isEmpty()) {
            throw new BadRowException("a dictionary of nested values is not supported");
        }
        Int index = encoding.indexType();
        return values.withDictionary(
                index == null
                        ? new ArrowField.Dictionary(encoding.id(), 4, true)
                        : new ArrowField.Dictionary(encoding.id(), bytesOf(index.bitWidth(), 8), index.isSigned()));
    }

    private static ArrowField primitive(String name, org.apache.arrow.flatbuf.Field source) {

        return switch (typeName(source)) {
            case "Null" -> leaf(name, Type.STRING, Storage.NULL, 0);
            case "Bool" -> leaf(name, Type.BOOLEAN, Storage.BITS, 0);
            case "Int" -> integer(name, (Int) source.type(new Int()));
            case "FloatingPoint" -> {
                int width = bytesOf(16 << ((FloatingPoint) source.type(new FloatingPoint())).precision(), 8);
                yield leaf(name, width == 8 ? Type.DOUBLE : Type.FLOAT, Storage.FLOATING, width);
            }
            case "Decimal" -> decimal(name, (Decimal) source.type(new Decimal()));
            case "Date" ->
                ((Date) source.type(new Date())).unit() == DateUnit.DAY
                        ? time(name, Type.DATE, 4, NANOS_PER_DAY)
                        : time(name, Type.DATE, 8, 1_000_000);
            case "Timestamp" -> {
                Timestamp timestamp = (Timestamp) source.type(new Timestamp());
                ByteBuffer zone = timestamp.timezoneAsByteBuffer();
                Type type = zone != null && zone.hasRemaining() ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
                yield time(name, type, 8, NANOS_BY_TIME_UNIT[timestamp.unit()]);
            }
            case "Utf8" -> leaf(name, Type.STRING, Storage.BYTES, 4);
            case "LargeUtf8" -> leaf(name, Type.STRING, Storage.BYTES, 8);
            case "Utf8View" -> leaf(name, Type.STRING, Storage.VIEW, 16);
            case "Binary" -> leaf(name, Type.BINARY, Storage.BYTES, 4);
            case "LargeBinary" -> leaf(name, Type.BINARY, Storage.BYTES, 8);
            case "BinaryView" -> leaf(name, Type.BINARY, Storage.VIEW, 16);
            case "FixedSizeBinary" -> {
                int width = ((FixedSizeBinary) source.type(new FixedSizeBinary())).byteWidth();
                boolean uuid = width == Layout.WIDE_BYTES && Extensions.UUID.equals(extensionOf(source));
                yield leaf(name, uuid ? Type.UUID : Type.BINARY, Storage.FIXED_BYTES, width);
            }
            default -> throw unsupported(typeName(source));
        };
    }

    private static ArrowField nested(String name, org.apache.arrow.flatbuf.Field source, List<ArrowField> children) {
        List<Field> fields = children.stream().map(ArrowField::field).toList();
        String typeName = typeName(source);
        if (typeName.equals("Struct_")) {
            return new ArrowField(Field.optional(name, new Type.Struct(fields)), Storage.STRUCT, 0, 0, children, null);
        }
        if (children.size() != 1) {
            throw unsupported(typeName);
        }
        Field list = Field.optional(name, new Type.ListOf(fields.get(0)));
        return switch (typeName) {
            case "List" -> new ArrowField(list, Storage.LIST, 4, 0, children, null);
            case "LargeList" -> new ArrowField(list, Storage.LIST, 8, 0, children, null);
            case "FixedSizeList" -> {
                int size = ((FixedSizeList) source.type(new FixedSizeList())).listSize();
                yield new ArrowField(list, Storage.FIXED_LIST, size, 0, children, null);
            }
            case "Map" -> {
                List<ArrowField> entry = children.get(0).children();
                if (children.get(0).storage() != Storage.STRUCT || entry.size() != 2) {
                    throw ArrowMessages.malformed("a map's entries are not pairs");
                }
                Type map = new Type.MapOf(entry.get(0).field(), entry.get(1).field());
                yield new ArrowField(Field.optional(name, map), Storage.MAP, 4, 0, children, null);
            }
            default -> throw unsupported(typeName);
        };
    }

    /** The narrowest type that holds every value. */
    private static ArrowField integer(String name, Int source) {
        int width = bytesOf(source.bitWidth(), 8);
        int needed = source.isSigned() ? width : width + 1;
        Type type = needed <= 4 ? Type.INT : needed <= 8 ? Type.LONG : Type.decimal(20, 0);
        return leaf(name, type, source.isSigned() ? Storage.SIGNED : Storage.UNSIGNED, width);
    }

    private static ArrowField decimal(String name, Decimal source) {
        int precision = source.precision();
        if (precision < 1
                || precision > Type.Decimal.MAX_PRECISION
                || source.scale() < 0
                || source.scale() > precision) {
            throw unsupported("decimal(" + precision + "," + source.scale() + ")");
        }
        return leaf(name, Type.decimal(precision, source.scale()), Storage.DECIMAL, bytesOf(source.bitWidth(), 32));
    }

    /** Empty if it has none. A name that is too long to be known is cut short. */
    private static String extensionOf(org.apache.arrow.flatbuf.Field source) {
        for (int i = 0; i < Math.min(source.customMetadataLength(), ArrowMessages.METADATA_ENTRIES_READ); i++) {
            ByteBuffer name = source.customMetadata(i).valueAsByteBuffer();
            if (EXTENSION_KEY.equals(source.customMetadata(i).keyAsByteBuffer()) && name != null) {
                return UTF_8.decode(name.slice(name.position(), Math.min(name.remaining(), LONGEST_EXTENSION_NAME)))
                        .toString();
            }
        }
        return "";
    }

    private static int bytesOf(int bits, int mostBytes) {
        if (Integer.bitCount(bits) != 1 || bits < 8 || bits > 8 * mostBytes) {
            throw ArrowMessages.malformed("a number has " + bits + " bits");
        }
        return bits / 8;
    }

    private static ArrowField leaf(String name, Type type, Storage storage, int width) {
        return new ArrowField(Field.optional(name, type), storage, width, 0, List.of(), null);
    }

    private static ArrowField time(String name, Type type, int width, long unit) {
        return new ArrowField(Field.optional(name, type), Storage.TIME, width, unit, List.of(), null);
    }

    private static String typeName(org.apache.arrow.flatbuf.Field source) {
        return org.apache.arrow.flatbuf.Type.name(source.typeType());
    }

    private static BadRowException unsupported(String type) {
        return new BadRowException("the Arrow type " + type + " has no counterpart in a table: cast the column first");
    }
}
