package io.tidewater.api.rows;

import io.tidewater.api.schema.Field;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Writes the encoding that {@link BatchCodec} describes. */
final class BatchEncoder {
    private byte[] out;
    private int position;

    private BatchEncoder(int capacity) {
        out = new byte[capacity];
    }

    static ByteBuffer encode(RowBatch batch) {
        BatchEncoder encoder = new BatchEncoder(Math.toIntExact(batch.sizeBytes() + 8));
        encoder.writeVarint(batch.rowCount());
        encoder.writeAll(batch.schema().fields(), batch.columns(), false);
        return ByteBuffer.wrap(encoder.out, 0, encoder.position);
    }

    private void writeAll(List<Field> fields, List<Column> columns, boolean parentHasNulls) {
        for (int i = 0; i < fields.size(); i++) {
            try {
                write(fields.get(i), columns.get(i), parentHasNulls);
            } catch (BadRowException e) {
                throw e.within(fields.get(i).name());
            }
        }
    }

    private void write(Field field, Column column, boolean parentHasNulls) {
        int firstNull = firstNull(column);
        boolean hasNulls = firstNull >= 0;
        if (!field.required() || parentHasNulls) {
            writeNulls(column, hasNulls);
        } else if (hasNulls) {
            throw BadRowException.nullInRequired().atRow(firstNull);
        }
        if (column instanceof Column.Bytes bytes) {
            if (Layout.isWide(field.type())) {
                checkWide(field, bytes);
            } else {
                writeLengths(column, bytes.offsets());
            }
            int length = bytes.offsets()[bytes.size()];
            int at = take(length);
            System.arraycopy(bytes.data(), 0, out, at, length);
        } else if (column instanceof Column.Repeated repeated) {
            writeLengths(column, repeated.offsets());
            try {
                writeAll(field.type().children(), repeated.children(), false);
            } catch (BadRowException e) {
                throw e.atRow(slotAround(repeated.offsets(), e.row()));
            }
        } else if (column instanceof Column.Structs structs) {
            writeAll(field.type().children(), structs.children(), hasNulls);
        } else {
            writeFixed(column, Layout.of(field.type()).slotBytes(), hasNulls);
        }
    }

    /** The encoding has no lengths for these, so no later check could tell that one value's bytes are another's. */
    private static void checkWide(Field field, Column.Bytes column) {
        for (int i = 0; i < column.size(); i++) {
            int expected = column.isNull(i) ? 0 : Layout.WIDE_BYTES;
            if (column.length(i) != expected) {
                String what = column.isNull(i) ? "null" : field.type().toString();
                throw new BadRowException("a " + what + " has " + expected + " bytes, not " + column.length(i))
                        .atRow(i);
            }
        }
    }

    private static int slotAround(int[] offsets, long element) {
        int slot = 0;
        while (slot + 2 < offsets.length && offsets[slot + 1] <= element) {
            slot++;
        }
        return slot;
    }

    private static int firstNull(Column column) {
        boolean[] nulls = column.nulls();
        for (int i = 0; nulls != null && i < nulls.length; i++) {
            if (nulls[i]) {
                return i;
            }
        }
        return -1;
    }

    private void writeNulls(Column column, boolean hasNulls) {
        writeVarint(hasNulls ? 1 : 0);
        if (hasNulls) {
            int bitmap = take((column.size() + 7) / 8);
            for (int i = 0; i < column.size(); i++) {
                out[bitmap + (i >>> 3)] |= (byte) (column.isNull(i) ? 1 << (i & 7) : 0);
            }
        }
    }

    private void writeFixed(Column column, int width, boolean hasNulls) {
        for (int from = 0; from < column.size(); ) {
            int to = hasNulls ? from : column.size();
            while (to < column.size() && !column.isNull(to)) {
                to++;
            }
            if (to > from) {
                int at = take((to - from) * width);
                LittleEndian.put(column, from, to - from, out, at);
            }
            from = to + 1;
        }
    }

    private void writeLengths(Column column, int[] offsets) {
        boolean[] nulls = column.nulls();
        for (int i = 0; i < offsets.length - 1; i++) {
            if (nulls == null || !nulls[i]) {
                writeVarint(offsets[i + 1] - offsets[i]);
            }
        }
    }

    private void writeVarint(int value) {
        if (value >>> 7 == 0 && position < out.length) {
            out[position++] = (byte) value;
            return;
        }
        int at = take(Varint.sizeOf(value));
        Varint.write(value, out, at);
    }

    /** Claims the next bytes, and returns where they start. It may replace {@code out}. */
    private int take(int length) {
        if (length > out.length - position) {
            out = Arrays.copyOf(out, Math.addExact(position + position / 2, length));
        }
        position += length;
        return position - length;
    }
}
