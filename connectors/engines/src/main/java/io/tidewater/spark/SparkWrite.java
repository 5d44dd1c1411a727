package io.tidewater.spark;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.client.Tidewater;
import io.tidewater.engine.OpenNames;
import io.tidewater.engine.Target;
import io.tidewater.engine.TaskWriter;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.SupportsTruncate;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;

/** One write, or one epoch of a query, while the driver plans it. What cannot succeed is refused here, before any task runs. */
record SparkWrite(
        Target target,
        AtomicReference<OpenNames> names,
        LogicalWriteInfo info,
        Map<String, String> options,
        boolean overwrites)
        implements SupportsTruncate, Write {
    static final String REPLACE = "replace";

    @Override
    public WriteBuilder truncate() {
        return new SparkWrite(target, names, info, options, true);
    }

    /** Spark does not say whether the user means the whole table or only the frame's partitions, so the user must. */
    @Override
    public Write build() {
        String replace = options.get(REPLACE);
        if (overwrites != (replace != null)) {
            throw Target.refusal(
                    overwrites
                            ? "to overwrite, set the option replace to a filter for the rows that go"
                            : "the option replace needs the mode overwrite, or the output mode complete");
        }
        return this;
    }

    private Columns matchColumns() {
        try (Tidewater client = target.connect()) {
            TableDefinition newest = client.describeTable(target.table());
            if (overwrites && newest.primaryKey() != null) {
                throw Target.refusal(target + " has a key, so it cannot be overwritten. Append the rows, which then"
                        + " replace those of their keys");
            }
            OpenNames own = names.updateAndGet(first -> first == null ? OpenNames.of(newest) : first.keptIn(newest));
            try (var writer = new TaskWriter<>(client, newest, own, SparkRows.of(info.schema()))) {
                var columns = new Columns(info.schema(), own, writer.table().schemaId());
                var unused = columns.checked(options.get(REPLACE), writer.table());
                return columns;
            }
        }
    }

    @Override
    public BatchWrite toBatch() {
        Once once = Once.of(options);
        return new BatchCommit(target, matchColumns(), once, options.get(REPLACE));
    }

    @Override
    public StreamingWrite toStreaming() {
        if (Once.OPTIONS.stream().anyMatch(options::containsKey)) {
            throw Target.refusal(
                    "leave out the option once and those that go with it, since a query stores each epoch once anyway");
        }
        return new EpochCommits(target, matchColumns(), "spark/" + info.queryId(), options);
    }

    @Override
    public String toString() {
        return "a write to " + target;
    }
}
