package io.tidewater.flink;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.client.Tidewater;
import io.tidewater.engine.OpenNames;
import io.tidewater.engine.Rows;
import io.tidewater.engine.Target;
import io.tidewater.engine.TaskOutput;
import io.tidewater.engine.TaskWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;
import org.apache.flink.api.connector.sink2.StatefulSinkWriter;
import org.jspecify.annotations.Nullable;

/** One parallel writer. It keeps no rows in checkpoints, so there may be any number of them after a restart. */
final class Subtask<T> implements CommittingSinkWriter<T, TaskOutput>, StatefulSinkWriter<T, Subtask.State> {
    /** Names last through a job's failovers. Another job that is restored from it is a new writer. */
    record State(String job, OpenNames names) {}

    private final Tidewater client;
    private final String table;
    private final Rows.Factory<? super T> rows;
    private final int subtasks;
    private final String job;
    private @Nullable OpenNames names;
    private @Nullable TaskWriter<? super T> writer;

    Subtask(Target target, Rows.Factory<? super T> rows, int subtasks, String job, Collection<State> saved) {
        this.client = target.connect();
        this.table = target.table();
        this.rows = rows;
        this.subtasks = subtasks;
        this.job = job;
        this.names = saved.stream()
                .filter(state -> state.job().equals(job))
                .map(State::names)
                .min(Comparator.comparingInt(OpenNames::schemaId))
                .orElse(null);
    }

    /** It looks at the table again at each checkpoint's first row. */
    @Override
    public void write(T row, Context context) {
        if (writer == null) {
            TableDefinition newest = client.describeTable(table);
            names = names == null ? OpenNames.of(newest) : names.keptIn(newest);
            writer = new TaskWriter<>(client, newest, names, rows);
        }
        writer.write(row);
    }

    @Override
    public List<State> snapshotState(long checkpoint) {
        if (names == null) {
            names = OpenNames.of(client.describeTable(table));
        }
        return List.of(new State(job, names));
    }

    /** Flink calls {@link #prepareCommit} next. */
    @Override
    public void flush(boolean endOfInput) {}

    @Override
    public Collection<TaskOutput> prepareCommit() {
        List<TaskOutput> outputs = writer == null ? List.of() : List.of(writer.finish(subtasks));
        writer = null;
        return outputs;
    }

    @Override
    public void close() {
        if (writer != null) {
            writer.close();
        }
        client.close();
    }
}
