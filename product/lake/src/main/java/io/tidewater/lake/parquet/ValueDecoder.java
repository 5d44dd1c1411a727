package io.tidewater.lake.parquet;

import io.tidewater.api.rows.LittleEndian;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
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

/** Decodes the values of one page. The two encodings that we write have bulk loops; parquet-java reads the others. */
interface ValueDecoder {
    void read(int count, DenseValues out);

    final class Plain implements ValueDecoder {
        private final SchemaElement element;
        private final byte[] page;
        private int at;
        private int booleansRead;

        Plain(SchemaElement element, byte[] page, int from) {
            this.element = element;
            this.page = page;
            this.at = from;
        }

        @Override
        public void read(int count, DenseValues out) {
            switch (element.type) {
                case BOOLEAN -> {
                    for (int i = 0; i < count; i++, booleansRead++) {
                        out.addNumber(page[at + (booleansRead >>> 3)] >>> (booleansRead & 7) & 1);
                    }
                }
                case INT32, FLOAT -> {
                    for (int i = 0; i < count; i++, at += Integer.BYTES) {
                        out.addNumber(LittleEndian.getInt(page, at));
                    }
                }
                case INT64, DOUBLE -> {
                    var stored = ByteBuffer.wrap(page, at, Math.multiplyExact(count, Long.BYTES))
                            .order(ByteOrder.LITTLE_ENDIAN);
                    int first = out.extendNumbers(count);
                    stored.asLongBuffer().get(out.numbers(), first, count);
                    at += count * Long.BYTES;
                }

                case BYTE_ARRAY -> {
                    int end = at;
                    for (int i = 0; i < count; i++) {
                        int length = LittleEndian.getInt(page, end);
                        end = Objects.checkFromIndexSize(end + Integer.BYTES, length, page.length) + length;
                    }
                    out.reserveBytes(count, end - at - (long) count * Integer.BYTES);
                    for (int i = 0; i < count; i++) {
                        int length = LittleEndian.getInt(page, at);
                        out.addBytes(page, at + Integer.BYTES, length);
                        at += Integer.BYTES + length;
                    }
                }
                case FIXED_LEN_BYTE_ARRAY, INT96 -> {
                    int width = Leaf.widthOf(element);
                    out.reserveBytes(count, Math.min((long) count * width, page.length));
                    for (int i = 0; i < count; i++, at += width) {
                        out.addBytes(page, at, width);
                    }
                }
            }
        }
    }

    static ValueDecoder indexed(SchemaElement element, DenseValues dictionary, byte[] page, int from) {
        // A page of nulls may leave out even the width of its indexes.
        var packed = new BitUnpacker(page, from + 1, page.length, from < page.length ? page[from] : 0);
        return (count, out) -> {
            int[] indexes = new int[count];
            packed.read(indexes, count);
            out.addEntries(dictionary, indexes, holdsBytes(element.type));
        };
    }

    /** The delta encodings, byte-stream split and run-length booleans. */
    static ValueDecoder other(SchemaElement element, String encoding, byte[] page, int from, int slots)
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

    static boolean holdsBytes(Type type) {
        return type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY || type == Type.INT96;
    }
}
