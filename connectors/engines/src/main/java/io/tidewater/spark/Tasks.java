package io.tidewater.spark;

import io.tidewater.client.Tidewater;
import io.tidewater.engine.Target;
import io.tidewater.engine.TaskOutput;
import io.tidewater.engine.TaskWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** What runs on the executors. */
record Tasks(Target target, StructType schema, int count) implements DataWriterFactory, StreamingDataWriterFactory {
    private record Message(List<TaskOutput> outputs) implements WriterCommitMessage {}

    static List<TaskOutput> outputs(WriterCommitMessage[] messages) {
        return Arrays.stream(messages)
                .flatMap(message -> ((Message) message).outputs().stream())
                .toList();
    }

    @Override
    public DataWriter<InternalRow> createWriter(int partition, long task) {
        return new Attempt(this, TaskWriter::stage);
    }

    @Override
    public DataWriter<InternalRow> createWriter(int partition, long task, long epoch) {
        return new Attempt(this, writer -> writer.carryOrStage(count));
    }

    /** A task without rows makes no call. */
    private static final class Attempt implements DataWriter<InternalRow> {
        private final Tasks tasks;
        private final Function<TaskWriter<?>, TaskOutput> finish;
        private final Tidewater client;
        private @Nullable TaskWriter<SpecializedGetters> writer;

        Attempt(Tasks tasks, Function<TaskWriter<?>, TaskOutput> finish) {
            this.tasks = tasks;
            this.finish = finish;
            this.client = tasks.target().connect();
        }

        @Override
        public void write(InternalRow row) {
            if (writer == null) {
                writer = new TaskWriter<>(client, tasks.target().table(), SparkRows.of(tasks.schema()));
            }
            writer.write(row);
        }

        @Override
        public WriterCommitMessage commit() {
            return new Message(writer == null ? List.of() : List.of(finish.apply(writer)));
        }

        /** Spark closes it next. */
        @Override
        public void abort() {}

        @Override
        public void close() {
            if (writer != null) {
                writer.close();
            }
            client.close();
        }
    }
}
