package io.tidewater.formats.text;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.BatchReader;
import io.tidewater.formats.batch.Budget;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers a text format's rows into batches, and places every failure by its line. */
public abstract class TextBatchReader implements BatchReader {
    /** What the batch under way has taken. */
    protected final Budget budget;

    protected final RowBatchBuilder rows;
    protected final TextValues values;

    /** A key that a map has twice is the one fault that appending a value does not find. */
    private final boolean hasMaps;

    private long[] lines = new long[16];

    protected TextBatchReader(Schema target, Budget budget, TextValues values, Rounding rounding) {
        this.budget = budget;
        this.values = values;
        rows = RowBatch.builder(target, rounding);
        hasMaps = hasMaps(target.fields());
    }

    private static boolean hasMaps(List<Field> fields) {
        return fields.stream()
                .map(Field::type)
                .anyMatch(type -> type.kind() == Type.Kind.MAP || hasMaps(type.children()));
    }

    /** Appends the next row to {@link #rows}, and says whether there was one. */
    protected abstract boolean readRow() throws IOException;

    /** The line of the row that was read last, or is being read. */
    protected abstract long line();

    @Override
    public final @Nullable RowBatch next() throws IOException {
        RowBatch batch = readUpTo(TARGET_BYTES);
        return batch.rowCount() == 0 ? null : batch;
    }

    protected final RowBatch readUpTo(long bytes) throws IOException {
        RowBatch batch = readRows(bytes);
        values.checkColumns();
        return batch;
    }

    private RowBatch readRows(long bytes) throws IOException {
        budget.reset();
        try {
            for (int row = 0; budget.spent() < bytes && readRow(); row++) {
                if (hasMaps) {
                    lines = row < lines.length ? lines : Arrays.copyOf(lines, 2 * row);
                    lines[row] = line();
                }
            }
            RowBatch batch = rows.build();
            if (hasMaps) {
                BatchCodec.checkValues(batch);
            }
            return batch;
        } catch (BadRowException e) {
            throw e.atLine(e.row() < 0 || !hasMaps ? line() : lines[(int) e.row()]);
        }
    }
}
