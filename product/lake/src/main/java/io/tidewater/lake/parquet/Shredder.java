package io.tidewater.lake.parquet;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.rows.RowBatch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Copies one leaf's part of some rows into the open page: a pair of levels for each slot, and the plain values. */
final class Shredder {
    private final Leaf leaf;
    private final int width;
    private final OpenPage page;

    /** The columns of the current batch, from the top-level one down to the leaf. */
    private final Column[] columns;

    Shredder(Leaf leaf, OpenPage page) {
        this.leaf = leaf;
        this.width = leaf.width();
        this.page = page;
        this.columns = new Column[leaf.fields().size()];
    }

    void add(RowBatch batch, int fromRow, int toRow) {
        int from = fromRow;
        int to = toRow;
        Column column = batch.column(leaf.positions().getFirst());
        for (int depth = 1; depth < columns.length; depth++) {
            columns[depth - 1] = column;
            int position = leaf.positions().get(depth);
            if (column instanceof Column.Repeated repeated) {
                from = repeated.offsets()[from];
                to = repeated.offsets()[to];
                column = repeated.children().get(position);
            } else {
                column = ((Column.Structs) column).children().get(position);
            }
        }
        columns[columns.length - 1] = column;
        addLevels(fromRow, toRow);
        addValues(column, from, to);
    }

    private void addLevels(int fromRow, int toRow) {
        if (columns.length > 1) {
            addNestedLevels(0, fromRow, toRow, 0, 0, 0);
            return;
        }
        page.slots += toRow - fromRow;
        boolean[] nulls = columns[0].nulls();
        if (nulls != null) {
            page.definitions.addUnless(nulls, fromRow, toRow);
        } else if (leaf.maxDefinition() > 0) {
            page.definitions.add(1, toRow - fromRow);
        }
    }

    /**
     * Takes neighbours that are alike together, since every leaf of a wide list passes over all its null and empty slots.
     *
     * @param opening the first slot's repetition level
     * @param lists how many lists lie above, which is the level of the others
     */
    private void addNestedLevels(int depth, int from, int to, int opening, int lists, int parentDefinition) {
        Column column = columns[depth];
        int definition = parentDefinition + (leaf.fields().get(depth).required() ? 0 : 1);
        for (int start = from, end; start < to; start = end) {
            end = endOfLikeNulls(column.nulls(), start, to);
            int first = start == from ? opening : lists;
            if (column.isNull(start)) {
                addSlots(end - start, first, lists, parentDefinition);
            } else if (column instanceof Column.Structs) {
                addNestedLevels(depth + 1, start, end, first, lists, definition);
            } else if (column instanceof Column.Repeated list) {
                addLists(depth, list.offsets(), start, end, first, lists, definition);
            } else {
                addSlots(end - start, first, lists, definition);
            }
        }
    }

    private void addLists(int depth, int[] offsets, int from, int to, int opening, int lists, int definition) {
        for (int start = from, end; start < to; start = end) {
            int first = start == from ? opening : lists;
            if (offsets[start] < offsets[start + 1]) {
                end = start + 1;
                addNestedLevels(depth + 1, offsets[start], offsets[end], first, lists + 1, definition + 1);
            } else {
                end = offsets[start] == offsets[to]
                        ? to
                        : start + Arrays.mismatch(offsets, start, to, offsets, start + 1, to + 1);
                addSlots(end - start, first, lists, definition);
            }
        }
    }

    /** The first slot that is null where {@code from} is not, or the other way round. */
    private static int endOfLikeNulls(boolean @Nullable [] nulls, int from, int to) {
        int alike = nulls == null ? -1 : Arrays.mismatch(nulls, from, to - 1, nulls, from + 1, to);
        return alike < 0 ? to : from + alike + 1;
    }

    private void addSlots(int count, int opening, int repetition, int definition) {
        if (leaf.maxRepetition() > 0) {
            page.repetitions.add(opening, 1);
            page.repetitions.add(repetition, count - 1);
        }
        page.definitions.add(definition, count);
        page.slots += count;
    }

    /** Whatever lies under a null is null or empty too, so the page's values are simply the leaf's that are present. */
    private void addValues(Column column, int from, int to) {
        boolean[] nulls = column.nulls();
        if (nulls != null && width == Long.BYTES) {
            addAllButNulls(column, nulls, from, to);
            return;
        }
        for (int start = from; start < to; ) {
            int end = nulls == null ? to : start;
            while (nulls != null && end < to && !nulls[end]) {
                end++;
            }
            if (end > start) {
                addPresent(column, start, end);
            }
            start = end + 1;
        }
    }

    /** Copies every slot and then closes the gaps, since a branch on each null would be mispredicted. */
    private void addAllButNulls(Column column, boolean[] nulls, int from, int to) {
        int start = page.values.extend((to - from) * Long.BYTES);
        byte[] out = page.values.array();
        LittleEndian.put(column, from, to - from, out, start);
        int end = start;
        for (int i = 0; i < to - from; i++) {
            LittleEndian.putLong(out, end, LittleEndian.getLong(out, start + Long.BYTES * i));
            end += nulls[from + i] ? 0 : Long.BYTES;
        }
        page.values.truncate(end);
        page.present += (end - start) / Long.BYTES;
    }

    private void addPresent(Column column, int from, int to) {
        page.present += to - from;
        if (column instanceof Column.Bytes bytes) {
            addBytes(bytes.offsets(), bytes.data(), from, to);
        } else if (column instanceof Column.Longs smallDecimals && width == Integer.BYTES) {
            for (int i = from; i < to; i++) {
                page.values.writeInt((int) smallDecimals.values()[i]);
            }
        } else {
            int at = page.values.extend((to - from) * width);
            LittleEndian.put(column, from, to - from, page.values.array(), at);
        }
    }

    private void addBytes(int[] offsets, byte[] data, int from, int to) {
        int size = offsets[to] - offsets[from];
        if (width == Leaf.VARIABLE) {
            int at = page.values.extend(size + (to - from) * Integer.BYTES);
            byte[] out = page.values.array();
            for (int i = from; i < to; i++) {
                int length = offsets[i + 1] - offsets[i];
                LittleEndian.putInt(out, at, length);
                ByteSink.copy(data, offsets[i], out, at + Integer.BYTES, length);
                at += Integer.BYTES + length;
            }
        } else if (size == (to - from) * width) {
            page.values.write(data, offsets[from], size);
        } else {
            // A decimal is stored in the fewest bytes that its precision needs.
            for (int i = from; i < to; i++) {
                page.values.write(data, offsets[i + 1] - width, width);
            }
        }
    }
}
