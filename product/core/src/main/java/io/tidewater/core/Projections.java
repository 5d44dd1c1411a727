package io.tidewater.core;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Carries rows to a later schema within bounded memory. Each added column takes a slot a row, though it is all null. */
public final class Projections {
    private static final long MOST_ADDED_SLOTS = 1 << 20;

    private Projections() {}

    /** The rows in the target schema, a slice at a time. */
    public static Iterator<RowBatch> inSlices(RowBatch batch, Schema target) {
        int added = leaves(target.fields()) - leaves(batch.schema().fields());
        // A column added inside a list takes a slot for each element, and no element takes under five bytes.
        long slots = batch.sizeBytes() / 5 / batch.schema().size() * Math.max(0, added);
        int slices = Math.clamp(Math.ceilDiv(slots, MOST_ADDED_SLOTS), 1, Math.max(1, batch.rowCount()));
        long rows = batch.rowCount();
        return Iterators.map(
                IntStream.range(0, slices).iterator(),
                slice -> batch.slice((int) (rows * slice / slices), (int) (rows * (slice + 1) / slices))
                        .project(target));
    }

    private static int leaves(List<Field> fields) {
        int count = 0;
        for (Field field : fields) {
            count += field.type().isNested() ? leaves(field.type().children()) : 1;
        }
        return count;
    }
}
