package io.tidewater.formats.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import io.tidewater.api.rows.Layout;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.Extensions;
import java.util.List;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.FixedSizeBinary;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;

/** Describes columns in a schema message. Each method adds a table to the flatbuffer and returns its offset. */
final class ArrowSchemaWriter {
    private final FlatBufferBuilder out;

    ArrowSchemaWriter(FlatBufferBuilder out) {
        this.out = out;
    }

    int schema(List<Field> fields) {
        return Schema.createSchema(out, Endianness.Little, Schema.createFieldsVector(out, fields(fields)), 0, 0);
    }

    private int[] fields(List<Field> fields) {
        return fields.stream().mapToInt(this::field).toArray();
    }

    private int field(Field field) {
        Type type = field.type();
        List<Field> children = type.kind() == Type.Kind.MAP
                ? List.of(Field.required("entries", new Type.Struct(type.children())))
                : type.children();
        return org.apache.arrow.flatbuf.Field.createField(
                out,
                out.createString(field.name()),
                !field.required(),
                typeCode(type),
                type(type),
                0,
                org.apache.arrow.flatbuf.Field.createChildrenVector(out, fields(children)),
                type.kind() == Type.Kind.UUID ? uuidExtension() : 0);
    }

    private int uuidExtension() {
        int[] entries = {keyValue("ARROW:extension:name", Extensions.UUID), keyValue("ARROW:extension:metadata", "")};
        return org.apache.arrow.flatbuf.Field.createCustomMetadataVector(out, entries);
    }

    private int keyValue(String key, String value) {
        return KeyValue.createKeyValue(out, out.createString(key), out.createString(value));
    }

    private int type(Type type) {
        return switch (type.kind()) {
            case INT -> Int.createInt(out, 32, true);
            case LONG -> Int.createInt(out, 64, true);
            case FLOAT -> FloatingPoint.createFloatingPoint(out, Precision.SINGLE);
            case DOUBLE -> FloatingPoint.createFloatingPoint(out, Precision.DOUBLE);
            case DECIMAL ->
                Decimal.createDecimal(out, ((Type.Decimal) type).precision(), ((Type.Decimal) type).scale(), 128);
            case DATE -> Date.createDate(out, DateUnit.DAY);
            case TIMESTAMP -> Timestamp.createTimestamp(out, TimeUnit.MICROSECOND, 0);
            case TIMESTAMPTZ -> Timestamp.createTimestamp(out, TimeUnit.MICROSECOND, out.createString("UTC"));
            case UUID -> FixedSizeBinary.createFixedSizeBinary(out, Layout.WIDE_BYTES);
            case BOOLEAN, STRING, BINARY, LIST, MAP, STRUCT -> {
                out.startTable(0);
                yield out.endTable();
            }
        };
    }

    private static byte typeCode(Type type) {
        return switch (type.kind()) {
            case BOOLEAN -> org.apache.arrow.flatbuf.Type.Bool;
            case INT, LONG -> org.apache.arrow.flatbuf.Type.Int;
            case FLOAT, DOUBLE -> org.apache.arrow.flatbuf.Type.FloatingPoint;
            case DECIMAL -> org.apache.arrow.flatbuf.Type.Decimal;
            case DATE -> org.apache.arrow.flatbuf.Type.Date;
            case TIMESTAMP, TIMESTAMPTZ -> org.apache.arrow.flatbuf.Type.Timestamp;
            case STRING -> org.apache.arrow.flatbuf.Type.Utf8;
            case BINARY -> org.apache.arrow.flatbuf.Type.Binary;
            case UUID -> org.apache.arrow.flatbuf.Type.FixedSizeBinary;
            case LIST -> org.apache.arrow.flatbuf.Type.List;
            case MAP -> org.apache.arrow.flatbuf.Type.Map;
            case STRUCT -> org.apache.arrow.flatbuf.Type.Struct_;
        };
    }
}
