package io.tidewater.flink;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.client.Tidewater;
import io.tidewater.engine.OpenNames;
import io.tidewater.engine.Rows;
import io.tidewater.engine.Target;
import io.tidewater.engine.TaskOutput;
import io.tidewater.engine.TaskWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;

/** One parallel writer. It keeps nothing in checkpoints, so there may be any number of them after a restart. */
final class Subtask<T> implements CommittingSinkWriter<T, TaskOutput> {
    private final Tidewater client;
    private final String table;
    private final Rows.Factory<? super T> rows;
    private final int subtasks;
    private final OpenNames names = new OpenNames();

    /** One in the job's names. If those are former ones, a second takes the rows that need the table's newest columns. */
    private final List<TaskWriter<? super T>> writers = new ArrayList<>();

    Subtask(Target target, Rows.Factory<? super T> rows, int subtasks) {
        this.client = target.connect();
        this.table = target.table();
        this.rows = rows;
        this.subtasks = subtasks;
    }

    /** It looks at the table again at each checkpoint's first row. */
    @Override
    public void write(T row, Context context) {
        if (writers.isEmpty()) {
            TableDefinition newest = client.describeTable(table);
            TableDefinition own = names.view(newest, rows);
            writers.add(new TaskWriter<>(client, own, rows));
            if (own.schemaId() != newest.schemaId() && !rows.fits(own.schema())) {
                writers.add(new TaskWriter<>(client, newest, rows));
            }
        }
        if (writers.size() == 1 || !(writers.get(0).offer(row) || writers.get(1).offer(row))) {
            writers.get(0).write(row);
        }
    }

    /** Flink calls {@link #prepareCommit} next. */
    @Override
    public void flush(boolean endOfInput) {}

    @Override
    public Collection<TaskOutput> prepareCommit() {
        List<TaskOutput> outputs = writers.stream()
                .map(writer -> writer.finish(subtasks * writers.size()))
                .toList();
        writers.clear();
        return outputs;
    }

    @Override
    public void close() {
        writers.forEach(TaskWriter::close);
        client.close();
    }
}
