package io.tidewater.flink;

import io.tidewater.client.Tidewater;
import io.tidewater.engine.OpenNames;
import io.tidewater.engine.Rows;
import io.tidewater.engine.Target;
import io.tidewater.engine.TaskOutput;
import io.tidewater.engine.TaskWriter;
import java.util.Collection;
import java.util.List;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;
import org.jspecify.annotations.Nullable;

/** One parallel writer. It keeps nothing in checkpoints, so there may be any number of them after a restart. */
final class Subtask<T> implements CommittingSinkWriter<T, TaskOutput> {
    private final Tidewater client;
    private final String table;
    private final Rows.Factory<? super T> rows;
    private final int subtasks;
    private final OpenNames names = new OpenNames();
    private @Nullable TaskWriter<? super T> writer;

    Subtask(Target target, Rows.Factory<? super T> rows, int subtasks) {
        this.client = target.connect();
        this.table = target.table();
        this.rows = rows;
        this.subtasks = subtasks;
    }

    /** It looks at the table again at each checkpoint's first row. */
    @Override
    public void write(T row, Context context) {
        if (writer == null) {
            writer = new TaskWriter<>(client, names.view(client.describeTable(table)), rows);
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
