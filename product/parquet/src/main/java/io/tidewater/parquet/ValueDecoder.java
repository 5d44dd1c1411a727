package io.tidewater.parquet;

import io.tidewater.api.rows.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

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
                    int width = element.type == Type.INT96 ? 12 : element.type_length;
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

    static boolean holdsBytes(Type type) {
        return type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY || type == Type.INT96;
    }
}
