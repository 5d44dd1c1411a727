package io.tidewater.spark;

import io.tidewater.client.Tidewater;
import io.tidewater.engine.Holder;
import io.tidewater.engine.Target;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * Commits each epoch of a query with its number as the cursor.
 *
 * @param name holds the query's id, which lasts as long as its checkpoint folder, and so as long as its epochs' numbers
 */
record EpochCommits(
        Target target,
        StructType schema,
        String name,
        @Nullable String replace) implements StreamingWrite {
    @Override
    public StreamingDataWriterFactory createStreamingWriterFactory(PhysicalWriteInfo info) {
        return new Tasks(target, schema, info.numPartitions());
    }

    @Override
    public boolean useCommitCoordinator() {
        return false;
    }

    /** Spark replays only its last epoch with the same input. An epoch from further back would cover other rows than it did. */
    @Override
    public void commit(long epoch, WriterCommitMessage[] messages) {
        try (Tidewater client = target.connect()) {
            var holder = new Holder(client, target.table(), name);
            String cursor = holder.cursor();
            long stored = cursor == null ? epoch - 1 : Long.parseLong(cursor);
            if (stored == epoch - 1) {
                holder.commit(Tasks.outputs(messages), Long.toString(epoch), replace);
            } else if (stored != epoch) {
                throw Target.refusal("the query is at epoch " + epoch + ", but " + target + " has its rows up to epoch "
                        + stored + ", so going on would " + (stored > epoch ? "store rows twice" : "leave rows out")
                        + ". To accept that, run `tidewater transaction delete " + target + " " + name + "`");
            }
        }
    }

    /** Parts that nobody commits expire. */
    @Override
    public void abort(long epoch, WriterCommitMessage[] messages) {}
}
