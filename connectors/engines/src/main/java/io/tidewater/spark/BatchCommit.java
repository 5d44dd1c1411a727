package io.tidewater.spark;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.client.Tidewater;
import io.tidewater.engine.Holder;
import io.tidewater.engine.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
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
 * @param once is null unless the write must be stored only once, however often its job runs
 */
record BatchCommit(
        Target target,
        Columns columns,
        @Nullable Once once,
        @Nullable String replace) implements BatchWrite {
    private static final Logger LOG = LoggerFactory.getLogger(BatchCommit.class);

    @Override
    public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
        return new Tasks(target, columns, info.numPartitions(), once != null);
    }

    /** Any number of attempts may stage rows, so Spark need not choose one beforehand. */
    @Override
    public boolean useCommitCoordinator() {
        return false;
    }

    @Override
    public void commit(WriterCommitMessage[] messages) {
        try (Tidewater client = target.connect()) {
            if (once != null) {
                commitOnce(client, once, messages);
                return;
            }
            String name = "spark/" + UUID.randomUUID();
            var holder = new Holder(client, target.table(), name);
            try {
                holder.publish(Tasks.outputs(messages), "done", columns.checked(replace, holder.table()));
            } finally {
                forget(client, name);
            }
        }
    }

    private void commitOnce(Tidewater client, Once write, WriterCommitMessage[] messages) {
        OnceNote note = write.note();
        Once.Evidence evidence = write.evidence(Tasks.digest(messages), columns.frame(), replace);
        // It comes first, since a table that is half restored refuses it, yet lists writes whose rows it lacks.
        var holder = new Holder(client, target.table(), note.name());
        var cursors = new HashMap<String, String>();
        for (var stored : client.listTransactions(target.table())) {
            if (stored.cursor() != null) {
                cursors.put(stored.name(), stored.cursor());
            }
        }
        // The held cursor is the one that the commit replaces.
        cursors.compute(note.name(), (name, listed) -> holder.cursor());
        OnceNote earlier = OnceNote.find(write.text(), cursors).orElse(null);
        if (earlier == null) {
            holder.publish(
                    Tasks.outputs(messages),
                    note.addedTo(holder.cursor(), evidence.words()),
                    columns.checked(replace, holder.table()));
            return;
        }
        List<String> stored = OnceNote.evidenceIn(Objects.requireNonNull(cursors.get(earlier.name())));
        if (!evidence.showsRepeatOf(stored) && !write.skipsOtherRows()) {
            throw write.refusal(target, earlier);
        }
        if (earlier.equals(note) && evidence.showsReplayOf(stored)) {
            holder.commit(List.of(), note.addedTo(holder.cursor(), evidence.afterReplayOf(stored)), null);
        }
        LOG.warn("{} already has the write \"{}\", so this one is not stored", target, write.text());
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
