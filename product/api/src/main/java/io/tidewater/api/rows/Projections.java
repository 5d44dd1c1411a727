package io.tidewater.api.rows;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Carries stored rows to a schema within bounded memory. A null costs next to nothing where it is stored, and an added
 * column nothing at all, yet each takes a slot in memory, and its name in a line of JSON.
 */
public final class Projections {
    /** What a slice may weigh, unless it is one row. Encoded, it takes up to about twice that. */
    public static final long SLICE_BYTES = 8 << 20;

    private static final long SLOT_BYTES = 9;

    private Projections() {}

    /** The rows in the target schema, a slice at a time. */
    public static Iterator<RowBatch> inSlices(RowBatch batch, Schema target) {
        return inSlices(batch, target, 0);
    }

    /** The same, without the rows before {@code from}. */
    public static Iterator<RowBatch> inSlices(RowBatch batch, Schema target, long from) {
        int count = batch.rowCount();
        int first = (int) Math.max(0, Math.min(from, count));
        if (first > 0 && first == count) {
            return Collections.emptyIterator();
        }
        var weight = new Weight();
        weight.add(batch.schema().fields(), batch.columns(), target.fields(), count);
        if (first > 0 || (count > 1 && weight.bytes > SLICE_BYTES)) {
            // Rows may be uneven, so each slice is weighed again.
            long slices = 1 + (weight.bytes - 1) / SLICE_BYTES;
            int step = (int) (1 + (count - 1) / slices);
            return Iterators.flatMap(
                    IntStream.iterate(first, row -> row < count, row -> row + step)
                            .iterator(),
                    row -> inSlices(batch.slice(row, Math.min(count, row + step)), target));
        }
        if (weight.addedSlots * SLOT_BYTES > Limits.MAX_DECOMPRESSED_BYTES) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "with the fields that were added inside its lists, one row would take over "
                            + (Limits.MAX_DECOMPRESSED_BYTES >> 20) + " MiB in memory");
        }
        return List.of(batch.project(target)).iterator();
    }

    /** What a row of nulls weighs, with one element in each of its lists. */
    public static long rowBytes(List<Field> fields) {
        long bytes = 0;
        for (Field field : fields) {
            bytes += slotBytes(field) + rowBytes(field.type().children());
        }
        return bytes;
    }

    private static long slotBytes(Field field) {
        return SLOT_BYTES + field.name().length() / 2;
    }

    private static final class Weight {
        long bytes;
        long addedSlots;

        void add(List<Field> source, List<Column> columns, List<Field> target, long slots) {
            var positions = new HashMap<Integer, Integer>(2 * source.size());
            for (int i = 0; i < source.size(); i++) {
                positions.put(source.get(i).id(), i);
            }
            for (Field field : target) {
                bytes += slots * slotBytes(field);
                Integer at = positions.get(field.id());
                if (at != null) {
                    addContents(source.get(at).type(), columns.get(at), field.type());
                    continue;
                }
                addedSlots += slots;
                if (field.type() instanceof Type.Struct) {
                    add(List.of(), List.of(), field.type().children(), slots);
                }
            }
        }

        private void addContents(Type from, Column column, Type to) {
            if (column instanceof Column.Bytes values) {
                bytes += values.offsets()[values.size()];
            } else if (column instanceof Column.Structs structs) {
                add(from.children(), structs.children(), to.children(), column.size());
            } else if (column instanceof Column.Repeated repeated) {
                add(from.children(), repeated.children(), to.children(), repeated.offsets()[repeated.size()]);
            }
        }
    }
}
