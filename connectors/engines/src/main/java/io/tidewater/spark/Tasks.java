package io.tidewater.spark;

import com.esotericsoftware.kryo.DefaultSerializer;
import com.esotericsoftware.kryo.serializers.JavaSerializer;
import io.tidewater.client.Tidewater;
import io.tidewater.engine.Target;
import io.tidewater.engine.TaskOutput;
import io.tidewater.engine.TaskWriter;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.jspecify.annotations.Nullable;

/** What runs on the executors. */
record Tasks(Target target, Columns columns, int count, boolean digests)
        implements DataWriterFactory, StreamingDataWriterFactory {
    /** Spark's Kryo cannot handle records by itself. */
    @DefaultSerializer(JavaSerializer.class)
    private record Message(List<TaskOutput> outputs, long digest) implements WriterCommitMessage {}

    static List<TaskOutput> outputs(WriterCommitMessage[] messages) {
        return Arrays.stream(messages)
                .flatMap(message -> ((Message) message).outputs().stream())
                .toList();
    }

    /** The sum of the rows' hashes, which depends neither on their order nor on how tasks share them. */
    static long digest(WriterCommitMessage[] messages) {
        return Arrays.stream(messages)
                .mapToLong(message -> ((Message) message).digest())
                .sum();
    }

    @Override
    public DataWriter<InternalRow> createWriter(int partition, long task) {
        return new Attempt(this);
    }

    @Override
    public DataWriter<InternalRow> createWriter(int partition, long task, long epoch) {
        return new Attempt(this);
    }

    /** A task without rows makes no call. */
    private static final class Attempt implements DataWriter<InternalRow> {
        private final Tasks tasks;
        private final Tidewater client;
        private final @Nullable UnsafeProjection toBytes;
        private @Nullable TaskWriter<SpecializedGetters> writer;
        private long digest;

        Attempt(Tasks tasks) {
            this.tasks = tasks;
            this.toBytes =
                    tasks.digests() ? UnsafeProjection.create(tasks.columns().frame()) : null;
            this.client = tasks.target().connect();
        }

        @Override
        public void write(InternalRow row) {
            if (writer == null) {
                writer = tasks.columns().openWriter(client, tasks.target().table());
            }
            writer.write(row);
            if (toBytes != null) {
                UnsafeRow bytes = toBytes.apply(row);
                digest +=
                        XXH64.hashUnsafeBytes(bytes.getBaseObject(), bytes.getBaseOffset(), bytes.getSizeInBytes(), 0);
            }
        }

        @Override
        public WriterCommitMessage commit() {
            return new Message(writer == null ? List.of() : List.of(writer.finish(tasks.count())), digest);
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
