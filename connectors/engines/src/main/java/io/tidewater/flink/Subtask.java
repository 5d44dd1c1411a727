package io.tidewater.flink;

import io.tidewater.client.Tidewater;
import io.tidewater.engine.Rows;
import io.tidewater.engine.Target;
import io.tidewater.engine.TaskOutput;
import io.tidewater.engine.TaskWriter;
import java.util.Collection;
import java.util.List;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;
import org.jspecify.annotations.Nullable;

/** One parallel writer. It keeps no state from one checkpoint to the next, so there may be any number of them after a restart. */
final class Subtask<T> implements CommittingSinkWriter<T, TaskOutput> {
    private final Tidewater client;
    private final String table;
    private final Rows.Factory<? super T> rows;
    private final int subtasks;
    private @Nullable TaskWriter<? super T> writer;

    Subtask(Target target, Rows.Factory<? super T> rows, int subtasks) {
        this.client = target.connect();
        this.table = target.table();
        this.rows = rows;
        this.subtasks = subtasks;
    }

    /** Each checkpoint's rows are written in the schema that the table has at the first of them. */
    @Override
    public void write(T row, Context context) {
        if (writer == null) {
            writer = new TaskWriter<>(client, table, rows);
        }
        writer.write(row);
    }

    /** Flink calls {@link #prepareCommit} next. */
    @Override
    public void flush(boolean endOfInput) {}

    @Override
    public Collection<TaskOutput> prepareCommit() {
        if (writer == null) {
            return List.of();
        }
        TaskOutput output = writer.finish(subtasks);
        writer = null;
        return List.of(output);
    }

    @Override
    public void close() {
        if (writer != null) {
            writer.close();
        }
        client.close();
    }
}
