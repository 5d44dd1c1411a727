package io.tidewater.bench.data;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.bench.history.RowIds;
import io.tidewater.bench.history.Sighting;
import io.tidewater.bench.plan.Stream;
import io.tidewater.bench.workload.ColumnSpec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes the batches of one read, notes their row ids, and compares their values with those written. */
public final class Inspection {
    /** Making a row again costs more than reading it, so up to this much is compared only once the read has been timed. */
    private static final long MOST_HELD_BYTES = 8 << 20;

    private final RowMaker maker;
    private final boolean allColumns;
    private final RowIds.Builder ids = new RowIds.Builder();
    private final List<RowBatch> held = new ArrayList<>();
    private long heldBytes;
    private long wrongRows;
    private @Nullable String firstWrong;

    public Inspection(RowMaker maker, boolean allColumns) {
        this.maker = maker;
        this.allColumns = allColumns;
    }

    public void add(RowBatch found) {
        for (long id : idsOf(found)) {
            ids.add(id);
        }
        if (allColumns) {
            held.add(found);
            heldBytes += found.sizeBytes();
            if (heldBytes > MOST_HELD_BYTES) {
                compareHeld();
            }
        }
    }

    /** Does the comparing that {@link #add} has put off. */
    public Sighting result() {
        compareHeld();
        return new Sighting(ids.build(), wrongRows, firstWrong);
    }

    private void compareHeld() {
        for (RowBatch found : held) {
            long[] rowIds = idsOf(found);
            RowBatch written = maker.remake(rowIds);
            if (!found.equals(written)) {
                for (int row = 0; row < rowIds.length; row++) {
                    compareRow(rowIds[row], found.slice(row, row + 1), written.slice(row, row + 1));
                }
            }
        }
        held.clear();
        heldBytes = 0;
    }

    public static long[] idsOf(RowBatch batch) {
        return ((Column.Longs) batch.column(ColumnSpec.ROW_ID)).values();
    }

    private void compareRow(long id, RowBatch found, RowBatch written) {
        if (!found.equals(written) && wrongRows++ == 0) {
            firstWrong = "row %d of stream %d, whose %s"
                    .formatted(Stream.rowOf(id), Stream.numberOf(id), difference(found, written));
        }
    }

    private static String difference(RowBatch found, RowBatch written) {
        if (found.schema().equals(written.schema())) {
            for (String name : written.schema().names()) {
                var column = written.schema().select(List.of(name));
                if (!found.project(column).equals(written.project(column))) {
                    return name + " is " + found.get(0, name) + ", not " + written.get(0, name);
                }
            }
        }
        return "columns are " + found.schema();
    }
}
