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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the output of one attempt of each task. Spark sees the rows through the catalog as soon as the write returns.
 *
 * @param once a text, with which at most one write is ever stored
 */
record BatchCommit(
        Target target,
        Columns columns,
        @Nullable String once,
        @Nullable String replace) implements BatchWrite {
    private static final Logger LOG = LoggerFactory.getLogger(BatchCommit.class);

    @Override
    public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
        return new Tasks(target, columns, info.numPartitions());
    }

    /** Any number of attempts may stage rows, so Spark need not choose one beforehand. */
    @Override
    public boolean useCommitCoordinator() {
        return false;
    }

    @Override
    public void commit(WriterCommitMessage[] messages) {
        Once note = new Once("spark/" + UUID.randomUUID(), null);
        String query = null;
        if (once != null) {
            RunningEpoch epoch = RunningEpoch.find();
            note = Once.of(once, epoch.number());
            query = epoch.queryThatNumbers(once);
        }
        try (Tidewater client = target.connect()) {
            // It comes first, since a table that is half restored refuses it, yet lists writes whose rows it lacks.
            var holder = new Holder(client, target.table(), note.name());
            try {
                if (note.isFromAnotherQuery(holder.cursor(), query)) {
                    throw Target.refusal(target + " has the write \"" + once + "\" from another query, as after its"
                            + " checkpoint folder was deleted, so these may be other rows. To store them, change the"
                            + " text, or delete the transaction " + note.name());
                } else if (once != null
                        && (note.isIn(holder.cursor()) || Once.isNotedAnywhere(once, client, target.table()))) {
                    LOG.warn("{} already has the write \"{}\", so this one is not stored", target, once);
                } else {
                    holder.publish(
                            Tasks.outputs(messages),
                            note.addedTo(holder.cursor(), query),
                            columns.checked(replace, holder.table()));
                }
            } finally {
                if (once == null) {
                    forget(client, note.name());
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
