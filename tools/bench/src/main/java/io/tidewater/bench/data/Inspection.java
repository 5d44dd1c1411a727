package io.tidewater.bench.data;

import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.bench.history.RowIds;
import io.tidewater.bench.history.Sighting;
import io.tidewater.bench.plan.Stream;
import io.tidewater.bench.workload.ColumnSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Takes the batches of one read, notes their row ids, and compares their values with those written. */
public final class Inspection {
    private final RowMaker maker;
    private final boolean allColumns;
    private final RowIds.Builder ids = new RowIds.Builder();
    private final List<Trace> traces = new ArrayList<>();
    private long wrongRows;
    private @Nullable String firstWrong;

    /** What is kept of a batch. Its rows would fill the heap, and have the collector pause every other read. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Trace(long[] rowIds, Schema schema, long checksum) {}

    public Inspection(RowMaker maker, boolean allColumns) {
        this.maker = maker;
        this.allColumns = allColumns;
    }

    /** Compares the rows at once, and so can name a wrong value. */
    public void add(RowBatch found) {
        long[] rowIds = noteIds(found);
        if (!allColumns) {
            return;
        }
        RowBatch written = maker.remake(rowIds);
        if (!found.equals(written)) {
            for (int row = 0; row < rowIds.length; row++) {
                compareRow(rowIds[row], found.slice(row, row + 1), written.slice(row, row + 1));
            }
        }
    }

    /**
     * For a read that is being timed. Making a row again costs more than reading it, so that is left to {@link #result}, which
     * counts every row of a batch that differs.
     */
    public void addForLater(RowBatch found) {
        long[] rowIds = noteIds(found);
        if (allColumns && rowIds.length > 0) {
            traces.add(new Trace(rowIds, found.schema(), checksumOf(found)));
        }
    }

    public Sighting result() {
        traces.forEach(this::compare);
        traces.clear();
        return new Sighting(ids.build(), wrongRows, firstWrong);
    }

    private long[] noteIds(RowBatch found) {
        long[] rowIds = idsOf(found);
        for (long id : rowIds) {
            ids.add(id);
        }
        return rowIds;
    }

    private void compare(Trace found) {
        RowBatch written = maker.remake(found.rowIds);
        if (!written.schema().equals(found.schema) || checksumOf(written) != found.checksum) {
            if (wrongRows == 0) {
                firstWrong = "one of the %d that were read from row %d of stream %d on"
                        .formatted(
                                found.rowIds.length, Stream.rowOf(found.rowIds[0]), Stream.numberOf(found.rowIds[0]));
            }
            wrongRows += found.rowIds.length;
        }
    }

    /** Batches are equal if their encodings are. */
    private static long checksumOf(RowBatch batch) {
        var checksum = new CRC32C();
        checksum.update(BatchCodec.encodeToBuffer(batch));
        return checksum.getValue();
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
