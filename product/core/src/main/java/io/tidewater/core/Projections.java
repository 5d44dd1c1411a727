package io.tidewater.core;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Carries rows to a later schema within bounded memory. Each added column takes a slot a row, though it is all null. */
public final class Projections {
    private static final long MOST_ADDED_SLOTS = 1 << 20;

    private Projections() {}

    /** The rows in the target schema, a slice at a time. */
    public static Iterator<RowBatch> inSlices(RowBatch batch, Schema target) {
        int added = leavesOutside(target.fields(), batch.schema().fields());
        // A column added inside a list takes a slot for each element, and no element takes under five bytes.
        long elements = batch.sizeBytes() / 5 / Math.max(1, batch.schema().size());
        long slots = Math.max(elements, batch.rowCount()) * added;
        int slices = Math.clamp(Math.ceilDiv(slots, MOST_ADDED_SLOTS), 1, Math.max(1, batch.rowCount()));
        long rows = batch.rowCount();
        return Iterators.map(
                IntStream.range(0, slices).iterator(),
                slice -> batch.slice((int) (rows * slice / slices), (int) (rows * (slice + 1) / slices))
                        .project(target));
    }

    private static int leavesOutside(List<Field> fields, List<Field> source) {
        if (fields.equals(source)) {
            return 0;
        }
        var had = new HashMap<Integer, Field>();
        source.forEach(field -> had.put(field.id(), field));
        int count = 0;
        for (Field field : fields) {
            Field old = had.get(field.id());
            if (field.type().isNested()) {
                count += leavesOutside(
                        field.type().children(),
                        old == null ? List.of() : old.type().children());
            } else if (old == null) {
                count++;
            }
        }
        return count;
    }
}
