package io.tidewater.formats.batch;

import io.tidewater.api.Limits;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Cuts a file's own batches to size and converts them, counting rows from the start of the file. */
final class ConvertingReader implements BatchReader {
    private final BatchReader source;
    private final Schema target;
    private final Schema relaxed;
    private final Reading reading;
    private final Deque<RowBatch> pending = new ArrayDeque<>();
    private long rowsDone;

    ConvertingReader(BatchReader source, Schema target, Reading reading) {
        this.reading = reading;
        this.relaxed = reading.defaults().relax(target);
        this.source = source;
        this.target = target;
    }

    @Override
    public @Nullable RowBatch next() throws IOException {
        try {
            for (RowBatch batch = take(); batch != null; batch = take()) {
                if (batch.rowCount() > 1 && convertedBytes(batch) > TARGET_BYTES) {
                    // Halving copes with rows of very uneven size, which equal slices would not.
                    pending.push(batch.slice(batch.rowCount() / 2, batch.rowCount()));
                    pending.push(batch.slice(0, batch.rowCount() / 2));
                } else if (batch.rowCount() > 0) {
                    RowBatch converted = convert(batch);
                    rowsDone += batch.rowCount();
                    return converted;
                }
            }
            return null;
        } catch (BadRowException e) {
            throw e.row() < 0 ? e : e.atRow(rowsDone + e.row());
        }
    }

    private RowBatch convert(RowBatch batch) {
        var columns = new ArrayList<>(Conversion.unchecked(batch, relaxed, new Budget(), reading.rounding())
                .columns());
        if (UnnamedIndex.without(batch, target).schema().size() < batch.schema().size()) {
            reading.notes().accept(UnnamedIndex.NOTE);
        }
        for (int i = 0; i < columns.size(); i++) {
            Field field = target.field(i);
            if (reading.defaults().cover(field)
                    && batch.schema().names().stream()
                            .noneMatch(name ->
                                    name.strip().equalsIgnoreCase(field.name().strip()))) {
                columns.set(i, filled(field, batch.rowCount()));
            }
        }
        return new RowBatch(target, batch.rowCount(), columns);
    }

    private Column filled(Field field, int rows) {
        var column = new ColumnBuilder(field);
        var budget = new Budget(Limits.MAX_FILE_BATCH_BYTES);
        try {
            for (int row = 0; row < rows; row++) {
                reading.defaults().appendTo(column, budget);
            }
        } catch (BadRowException e) {
            throw e.within(field.name());
        }
        return column.build();
    }

    private long convertedBytes(RowBatch batch) {
        long missingColumns = Math.max(0, target.size() - batch.schema().size());
        return batch.sizeBytes() + missingColumns * batch.rowCount() * Budget.SLOT_BYTES;
    }

    private @Nullable RowBatch take() throws IOException {
        return pending.isEmpty() ? source.next() : pending.pop();
    }
}
