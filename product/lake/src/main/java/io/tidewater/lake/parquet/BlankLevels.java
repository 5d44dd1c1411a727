package io.tidewater.lake.parquet;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.parquet.BlankColumns;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What one row group's {@link BlankColumns} hold. A blank leaf has no values, but must repeat which of the structs around
 * it are null in each row. That is worked out once for each struct, so a leaf costs a step for each run of like rows.
 */
final class BlankLevels {
    /** A struct that has gained blank fields, or with no fields the row itself. */
    private static final class Parent {
        final List<Field> fields;
        final List<Integer> positions;

        /** The definition level of each row of the group. */
        final ByteSink levels = new ByteSink(1024);

        int leaves;

        Parent(List<Field> fields, List<Integer> positions) {
            this.fields = fields;
            this.positions = positions;
        }

        byte[] levelsOf(RowBatch batch) {
            byte[] found = new byte[batch.rowCount()];
            List<Column> siblings = batch.columns();
            for (int depth = 0; depth < fields.size(); depth++) {
                var struct = (Column.Structs) siblings.get(positions.get(depth));
                // Whatever lies under a null is null too.
                for (int row = 0; row < found.length && !fields.get(depth).required(); row++) {
                    found[row] += (byte) (struct.isNull(row) ? 0 : 1);
                }
                siblings = struct.children();
            }
            return found;
        }
    }

    private final Map<List<Integer>, Parent> parents = new LinkedHashMap<>();
    private final Map<Integer, Parent> byLeafId = new HashMap<>();

    /** The rows that it is given have the {@code filled} schema. */
    BlankLevels(List<Leaf> leaves, Schema filled) {
        var positions = new HashMap<Integer, Integer>();
        addPositions(filled.fields(), positions);
        for (Leaf leaf : leaves) {
            List<Field> around = leaf.fields().stream()
                    .takeWhile(field -> positions.containsKey(field.id()))
                    .toList();
            if (around.size() < leaf.fields().size()) {
                Parent parent = parents.computeIfAbsent(
                        around.stream().map(field -> positions.get(field.id())).toList(),
                        path -> new Parent(around, path));
                parent.leaves++;
                byLeafId.put(leaf.fields().getLast().id(), parent);
            }
        }
    }

    private static void addPositions(List<Field> fields, Map<Integer, Integer> positions) {
        for (int i = 0; i < fields.size(); i++) {
            positions.put(fields.get(i).id(), i);
            addPositions(fields.get(i).type().children(), positions);
        }
    }

    /** Takes the next rows, and gives about how many bytes their blank leaves will add to each. */
    long add(RowBatch batch) {
        long bytes = 0;
        for (Parent parent : parents.values()) {
            byte[] levels = parent.levelsOf(batch);
            parent.levels.write(levels, 0, levels.length);
            for (int at = endOfRun(levels, 0, levels.length);
                    at < levels.length;
                    at = endOfRun(levels, at, levels.length)) {
                bytes += parent.leaves;
            }
        }
        return bytes / Math.max(1, batch.rowCount());
    }

    /** Writes the first rows of this leaf, if it is blank. */
    boolean writeTo(ChunkWriter chunk, Leaf leaf, int rows) {
        Parent parent = byLeafId.get(leaf.fields().getLast().id());
        if (parent == null) {
            return false;
        }
        byte[] levels = parent.levels.array();
        for (int start = 0, end; start < rows; start = end) {
            end = endOfRun(levels, start, rows);
            chunk.addNulls(levels[start], end - start);
        }
        return true;
    }

    /** Forgets the first rows, once their group is written. */
    void drop(int rows) {
        for (Parent parent : parents.values()) {
            int left = parent.levels.size() - rows;
            System.arraycopy(parent.levels.array(), rows, parent.levels.array(), 0, left);
            parent.levels.truncate(left);
        }
    }

    private static int endOfRun(byte[] levels, int from, int to) {
        int alike = from == to ? -1 : Arrays.mismatch(levels, from, to - 1, levels, from + 1, to);
        return alike < 0 ? to : from + alike + 1;
    }
}
