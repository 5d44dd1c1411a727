package io.tidewater.engine;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.client.Tidewater;
import io.tidewater.client.stream.EncodedBatch;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.transaction.PartWriter;

/** Takes the rows of one attempt of a task. Nobody sees them unless its output is committed, so a failure needs no cleaning up. */
public final class TaskWriter<R> implements AutoCloseable {
    /** Short of a whole batch, so that the part need neither cut nor join. */
    private static final int BATCH_BYTES = PartWriter.BATCH_BYTES / 8 * 7;

    private static final int ROWS_BETWEEN_WEIGHINGS = 16;

    /** Fewer rows than this are not worth a file, and go to the commit with their task's output. */
    private static final int CARRIED_BYTES = 1 << 20;

    /** What all tasks together may carry. It passes through Spark's driver, or lies in Flink's checkpoint. */
    private static final int ALL_CARRIED_BYTES = 32 << 20;

    private final Tidewater client;
    private final PartWriter part;
    private final Rows<R> rows;
    private long count;
    private boolean staging;

    /** Fails if the rows' columns do not fit the table, once it has gained those that it may. */
    public TaskWriter(Tidewater client, TableDefinition table, OpenNames names, Rows.Factory<R> factory) {
        this.client = client;
        PartWriter writer = client.async().transactions().stage(table);
        this.part = writer;
        this.rows = factory.open(table, names.in(table), columns -> {
            client.await(writer.bringColumns(columns));
            return names.in(writer.table());
        });
    }

    /** With the columns that it has gained for these rows. */
    public TableDefinition table() {
        return part.table();
    }

    public void write(R row) {
        rows.add(row);
        if (++count % ROWS_BETWEEN_WEIGHINGS == 0 && rows.builder().sizeBytes() >= BATCH_BYTES) {
            stageGathered();
        }
    }

    /** Returns once every row is staged, or is in the output. The commit joins this many tasks' outputs. */
    public TaskOutput finish(int tasks) {
        if (staging || rows.builder().sizeBytes() > Math.min(CARRIED_BYTES, ALL_CARRIED_BYTES / tasks)) {
            stageGathered();
            return new TaskOutput.Staged(
                    part.table().id(), client.await(part.finish()).toString());
        }
        // No node sees these rows before their commit, when it is too late to make them again for other columns.
        TableDefinition now = Target.requireId(
                part.table().id(), client.describeTable(part.table().name().toString()));
        try {
            var batch = EncodedBatch.of(
                    now, rows.builder().build().movedTo(now.history()), StreamOptions.RejectedRows.FAIL);
            return new TaskOutput.Carried(
                    part.table().id(), batch.schemaId(), batch.format() == RowFormat.NATIVE_DOUBLES, batch.bytes());
        } catch (BadRowException bad) {
            throw withoutRow(bad);
        }
    }

    private void stageGathered() {
        staging = true;
        try {
            RowBatch batch = rows.builder().build();
            client.await(part.append(batch));
        } catch (BadRowException bad) {
            throw withoutRow(bad);
        }
    }

    /** A row's place in one batch of one task would only mislead. */
    private static BadRowException withoutRow(BadRowException bad) {
        return bad.atRow(-1);
    }

    @Override
    public void close() {
        part.abandon();
    }
}
