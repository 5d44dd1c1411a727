package io.tidewater.spark;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.client.Tidewater;
import io.tidewater.engine.Holder;
import io.tidewater.engine.Target;
import java.util.UUID;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the output of one attempt of each task. Spark sees the rows through the catalog as soon as the write returns.
 *
 * @param once a transaction's name, under which at most one write is ever stored
 */
record BatchCommit(
        Target target,
        StructType schema,
        @Nullable String once,
        @Nullable String replace) implements BatchWrite {
    private static final Logger LOG = LoggerFactory.getLogger(BatchCommit.class);

    @Override
    public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
        return new Tasks(target, schema, info.numPartitions());
    }

    /** Any number of attempts may stage rows, so Spark need not choose one beforehand. */
    @Override
    public boolean useCommitCoordinator() {
        return false;
    }

    @Override
    public void commit(WriterCommitMessage[] messages) {
        String name = "spark/" + (once == null ? UUID.randomUUID() : "once/" + once);
        try (Tidewater client = target.connect()) {
            var holder = new Holder(client, target.table(), name);
            try {
                if (holder.cursor() != null) {
                    LOG.warn("{} already has the write \"{}\", so this one is not stored", target, once);
                } else {
                    holder.publish(Tasks.outputs(messages), "done", replace);
                }
            } finally {
                if (once == null) {
                    forget(client, name);
                }
            }
        }
    }

    /** Failing here would have the caller write stored rows again. */
    private void forget(Tidewater client, String name) {
        try {
            client.deleteTransaction(target.table(), name);
        } catch (TidewaterException failure) {
            LOG.warn("The finished transaction {} of {} was not deleted: {}", name, target, failure.getMessage());
        }
    }

    /** Parts that nobody commits expire. */
    @Override
    public void abort(WriterCommitMessage[] messages) {}
}
