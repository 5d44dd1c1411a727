package io.tidewater.lake.parquet;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.LittleEndian;
import io.tidewater.api.rows.RowBatch;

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
            for (int row = fromRow; row < toRow; row++) {
                addNestedLevels(0, row, 0, 0, 0);
            }
            return;
        }
        page.slots += toRow - fromRow;
        boolean[] nulls = columns[0].nulls();
        if (nulls != null) {
            int at = page.definitions.extend(toRow - fromRow) - fromRow;
            byte[] levels = page.definitions.array();
            for (int row = fromRow; row < toRow; row++) {
                levels[at + row] = (byte) (nulls[row] ? 0 : 1);
            }
        } else if (leaf.maxDefinition() > 0) {
            page.definitions.fill(1, toRow - fromRow);
        }
    }

    private void addNestedLevels(int depth, int slot, int repetition, int parentDefinition, int repeatedParents) {
        Column column = columns[depth];
        if (column.isNull(slot)) {
            addSlot(repetition, parentDefinition);
            return;
        }
        int definition = parentDefinition + (leaf.fields().get(depth).required() ? 0 : 1);
        if (column instanceof Column.Structs) {
            addNestedLevels(depth + 1, slot, repetition, definition, repeatedParents);
        } else if (column instanceof Column.Repeated list && list.offsets()[slot] < list.offsets()[slot + 1]) {
            int first = list.offsets()[slot];
            int level = repeatedParents + 1;
            for (int element = first; element < list.offsets()[slot + 1]; element++) {
                addNestedLevels(depth + 1, element, element == first ? repetition : level, definition + 1, level);
            }
        } else {
            addSlot(repetition, definition);
        }
    }

    private void addSlot(int repetition, int definition) {
        page.repetitions.write(repetition);
        page.definitions.write(definition);
        page.slots++;
    }

    /** Whatever lies under a null is null or empty too, so the page's values are simply the leaf's that are present. */
    private void addValues(Column column, int from, int to) {
        boolean[] nulls = column.nulls();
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
                System.arraycopy(data, offsets[i], out, at + Integer.BYTES, length);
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
