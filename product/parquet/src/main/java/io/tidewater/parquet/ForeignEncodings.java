package io.tidewater.parquet;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;

/** Encodings that only other writers use. They are a class apart, so that a client does without parquet-java. */
final class ForeignEncodings {
    private ForeignEncodings() {}

    /** The delta encodings, byte-stream split and run-length booleans. */
    static ValueDecoder decoder(SchemaElement element, String encoding, byte[] page, int from, int slots)
            throws IOException {
        var name = element.type == Type.BYTE_ARRAY
                ? PrimitiveTypeName.BINARY
                : PrimitiveTypeName.valueOf(element.type.name());
        var type = new PrimitiveType(Repetition.OPTIONAL, name, element.type_length, element.name);
        ValuesReader reader = Encoding.valueOf(encoding)
                .getValuesReader(new ColumnDescriptor(new String[] {element.name}, type, 0, 1), ValuesType.VALUES);
        if (from < page.length) {
            reader.initFromPage(slots, ByteBufferInputStream.wrap(ByteBuffer.wrap(page, from, page.length - from)));
        }
        Consumer<DenseValues> readOne = switch (element.type) {
            case BOOLEAN -> out -> out.addNumber(reader.readBoolean() ? 1 : 0);
            case INT32 -> out -> out.addNumber(reader.readInteger());
            case INT64 -> out -> out.addNumber(reader.readLong());
            case FLOAT -> out -> out.addNumber(Float.floatToRawIntBits(reader.readFloat()));
            case DOUBLE -> out -> out.addNumber(Double.doubleToRawLongBits(reader.readDouble()));
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 ->
                out -> {
                    byte[] value = reader.readBytes().getBytesUnsafe();
                    out.addBytes(value, 0, value.length);
                };
        };
        return (count, out) -> {
            for (int i = 0; i < count; i++) {
                readOne.accept(out);
            }
        };
    }
}
