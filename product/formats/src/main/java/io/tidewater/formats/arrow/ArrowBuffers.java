package io.tidewater.formats.arrow;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.Layout;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** Columns laid out as the nodes and buffers of a record batch. */
final class ArrowBuffers {
    private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

    record Node(int length, int nullCount) {}

    private final List<Node> nodes = new ArrayList<>();
    private final List<ByteBuffer> buffers = new ArrayList<>();

    ArrowBuffers(List<Field> fields, List<Column> columns) {
        addAll(fields, columns);
    }

    List<Node> nodes() {
        return nodes;
    }

    /** Each is backed by an array from its start to its limit. */
    List<ByteBuffer> buffers() {
        return buffers;
    }

    private void addAll(List<Field> fields, List<Column> columns) {
        for (int i = 0; i < fields.size(); i++) {
            // In a null struct a required field is null here, but Arrow expects some value.
            addNode(columns.get(i), !fields.get(i).required());
            addValues(fields.get(i).type(), columns.get(i));
        }
    }

    private void addNode(Column column, boolean nullable) {
        int nullCount = 0;
        if (nullable && column.nulls() != null) {
            byte[] valid = allocate((column.size() + 7) / 8).array();
            for (int i = 0; i < column.size(); i++) {
                setBit(valid, i, !column.isNull(i));
                nullCount += column.isNull(i) ? 1 : 0;
            }
        } else {
            buffers.add(EMPTY);
        }
        nodes.add(new Node(column.size(), nullCount));
    }

    private void addValues(Type type, Column column) {
        int size = column.size();
        switch (column) {
            case Column.Booleans booleans -> {
                byte[] bits = allocate((size + 7) / 8).array();
                for (int i = 0; i < size; i++) {
                    setBit(bits, i, booleans.values()[i]);
                }
            }
            case Column.Ints ints -> addInts(ints.values());
            case Column.Longs longs
            when type.kind() == Type.Kind.DECIMAL -> {
                ByteBuffer wide = allocate(size * Layout.WIDE_BYTES);
                for (long value : longs.values()) {
                    wide.putLong(value).putLong(value >> 63);
                }
            }
            case Column.Longs longs -> allocate(size * 8).asLongBuffer().put(longs.values());
            case Column.Floats floats -> allocate(size * 4).asFloatBuffer().put(floats.values());
            case Column.Doubles doubles -> allocate(size * 8).asDoubleBuffer().put(doubles.values());
            case Column.Bytes bytes when type.kind() == Type.Kind.DECIMAL -> addWide(bytes, true);
            case Column.Bytes bytes when type.kind() == Type.Kind.UUID -> addWide(bytes, false);
            case Column.Bytes bytes -> {
                addInts(bytes.offsets());
                buffers.add(ByteBuffer.wrap(bytes.data(), 0, bytes.offsets()[size]));
            }
            case Column.Repeated repeated -> {
                addInts(repeated.offsets());
                if (type.kind() == Type.Kind.MAP) {
                    addNode(new Column.Structs(repeated.children(), null), false);
                }
                addAll(type.children(), repeated.children());
            }
            case Column.Structs structs -> addAll(type.children(), structs.children());
        }
    }

    private void addInts(int[] values) {
        allocate(values.length * 4).asIntBuffer().put(values);
    }

    private void addWide(Column.Bytes column, boolean reversed) {
        byte[] out = allocate(column.size() * Layout.WIDE_BYTES).array();
        for (int slot = 0; slot < column.size(); slot++) {
            for (int i = 0; i < column.length(slot); i++) {
                int to = slot * Layout.WIDE_BYTES + (reversed ? Layout.WIDE_BYTES - 1 - i : i);
                out[to] = column.data()[column.offsets()[slot] + i];
            }
        }
    }

    private ByteBuffer allocate(int length) {
        ByteBuffer buffer = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
        buffers.add(buffer);
        return buffer;
    }

    private static void setBit(byte[] bits, int index, boolean value) {
        bits[index >>> 3] |= (byte) (value ? 1 << (index & 7) : 0);
    }
}
