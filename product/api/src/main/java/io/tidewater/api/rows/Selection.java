package io.tidewater.api.rows;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies some slots of columns, a column at a time, into arrays of the right size. */
final class Selection {
    private Selection() {}

    static List<Column> of(List<Column> columns, int[] slots) {
        var selected = new ArrayList<Column>(columns.size());
        for (Column column : columns) {
            selected.add(of(column, slots));
        }
        return selected;
    }

    private static Column of(Column column, int[] slots) {
        boolean[] nulls = nullsOf(column.nulls(), slots);
        if (column instanceof Column.Longs longs) {
            var values = new long[slots.length];
            for (int i = 0; i < slots.length; i++) {
                values[i] = longs.values()[slots[i]];
            }
            return new Column.Longs(values, nulls);
        } else if (column instanceof Column.Ints ints) {
            var values = new int[slots.length];
            for (int i = 0; i < slots.length; i++) {
                values[i] = ints.values()[slots[i]];
            }
            return new Column.Ints(values, nulls);
        } else if (column instanceof Column.Doubles doubles) {
            var values = new double[slots.length];
            for (int i = 0; i < slots.length; i++) {
                values[i] = doubles.values()[slots[i]];
            }
            return new Column.Doubles(values, nulls);
        } else if (column instanceof Column.Floats floats) {
            var values = new float[slots.length];
            for (int i = 0; i < slots.length; i++) {
                values[i] = floats.values()[slots[i]];
            }
            return new Column.Floats(values, nulls);
        } else if (column instanceof Column.Booleans booleans) {
            return new Column.Booleans(flags(booleans.values(), slots), nulls);
        } else if (column instanceof Column.Bytes bytes) {
            int[] offsets = offsets(bytes.offsets(), slots);
            var data = new byte[offsets[slots.length]];
            for (int i = 0; i < slots.length; i++) {
                System.arraycopy(
                        bytes.data(), bytes.offsets()[slots[i]], data, offsets[i], offsets[i + 1] - offsets[i]);
            }
            return new Column.Bytes(offsets, data, nulls);
        } else if (column instanceof Column.Repeated repeated) {
            int[] offsets = offsets(repeated.offsets(), slots);
            var elements = new int[offsets[slots.length]];
            for (int i = 0; i < slots.length; i++) {
                for (int at = offsets[i]; at < offsets[i + 1]; at++) {
                    elements[at] = repeated.offsets()[slots[i]] + at - offsets[i];
                }
            }
            return new Column.Repeated(offsets, of(repeated.children(), elements), nulls);
        }
        return new Column.Structs(of(((Column.Structs) column).children(), slots), nulls);
    }

    private static int[] offsets(int[] source, int[] slots) {
        var offsets = new int[slots.length + 1];
        for (int i = 0; i < slots.length; i++) {
            offsets[i + 1] = Math.addExact(offsets[i], source[slots[i] + 1] - source[slots[i]]);
        }
        return offsets;
    }

    private static boolean @Nullable [] nullsOf(boolean @Nullable [] source, int[] slots) {
        for (int i = 0; source != null && i < slots.length; i++) {
            if (source[slots[i]]) {
                return flags(source, slots);
            }
        }
        return null;
    }

    private static boolean[] flags(boolean[] source, int[] slots) {
        var flags = new boolean[slots.length];
        for (int i = 0; i < slots.length; i++) {
            flags[i] = source[slots[i]];
        }
        return flags;
    }
}
