package io.tidewater.lake.maintenance;

import io.tidewater.api.rows.RowBatch;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Which of the rows that a rewrite reads it writes. It is asked about them in their order. */
public final class ChosenRows {
    /** Absent if all are chosen. */
    private final @Nullable BitSet rows;

    private int passed;

    public ChosenRows(@Nullable BitSet rows) {
        this.rows = rows;
    }

    static ChosenRows all() {
        return new ChosenRows(null);
    }

    boolean areAll() {
        return rows == null;
    }

    boolean areNone() {
        return rows != null && rows.isEmpty();
    }

    /** The choice among the next so many. */
    ChosenRows next(long count) {
        if (rows == null) {
            return this;
        }
        int first = passed;
        passed = Math.toIntExact(passed + count);
        BitSet some = rows.get(first, passed);
        return some.cardinality() == count ? all() : new ChosenRows(some);
    }

    /** The chosen ones of the next rows. */
    public RowBatch among(RowBatch batch) {
        BitSet some = next(batch.rowCount()).rows;
        return some == null ? batch : batch.select(some.stream().toArray());
    }
}
